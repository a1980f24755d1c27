# A backlog of row proofs ended in timeouts and exclusions

**Found by:** A model's reading of the records, reproduced by a model tester of histories.

**Symptom:** `history/k2_proof_burst_queues`, `history/k3_proof_backlog_excludes_owner` and
`history/k1_large_owner_stalls_queries` failed.

**Cause:** Only a single session bounded its requests, and an owner whose valid proofs outlasted two checkpoints was excluded.

**Fix:** Coordinators predict each task's delay from the owner's last four proofs, and report a backlog above 6 s. If both do, the
client refuses the query and challenges the claim. An owner that delivers nothing has no backlog, so it cannot plead overload.
Three expired attempts give exit code 5.

The burst of 60 queries then had 16 answers and 44 refusals within 7 s. `history/k1_large_owner_stalls_queries` still fails: 4 of
90 queries missed its 10 s. The probable cause is that no rate is known before the first proof.

**Tests:** `fails_without_an_exclusion_if_valid_proofs_are_always_outdated` failed before the fix.
`backlog_refuses_the_query_and_challenges_the_claim` and
`backlog_follows_from_the_rate_of_proofs_and_spares_an_analyst_with_few_tasks` use the new message.

**Cost:** The wire protocol is `vfq/3`. Some bursts that were answered slowly are refused.
