# A predicted backlog refused queries that an idle owner could answer

**Found by:** A model tester of the core's fixes, and a rerun of `stress/abandoned_row_proofs_keep_running`.

**Symptom:** In `concurrent_costly_proofs_refused`, four analysts each ran one statement, and half were refused. Refused queries
challenged the honest owner, which then proved for minutes if the statements were costly.

**Cause:** To shorten the waits in `history/k1_large_owner_stalls_queries`, coordinators assumed a rate before the first proof. The
assumption was serial proving, but owners prove in parallel.

**Fix:** That change is reverted. Only a measured rate gives a backlog.

**Test:** `backlog_follows_from_the_rate_of_proofs_and_spares_an_analyst_with_few_tasks` requires no backlog before the first proof.

**Cost:** Queries behind a large owner's first proof can again take over 10 s:
`known_issue_long_queue_has_a_backlog_before_the_first_proof`.
