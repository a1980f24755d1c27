# A backlog of row proofs ended in timeouts and exclusions

**Found by:** A model's reading of the records, reproduced by a model tester of histories.

**Symptom:** `history/k2_proof_burst_queues`, `history/k3_proof_backlog_excludes_owner` and
`history/k1_large_owner_stalls_queries` failed.

**Cause:** Only a single session bounded its requests, and an owner whose valid proofs outlasted two checkpoints was excluded.

**Fix:** Coordinators predict each task's delay from the owner's last four proofs, and report a backlog above 6 s. If both do, the
client refuses the query and challenges the claim. An owner that delivers nothing has no backlog, so it cannot plead overload.
Three expired attempts give exit code 5.

The burst of 60 queries then had 16 answers and 44 refusals within 7 s.

`history/k1_large_owner_stalls_queries` had three more causes. No rate was known before the first proof, which took 12 s because
all tasks shared one core; the public estimate now stands in for it. Each coordinator exempted two tasks, and now exempts one.
Tasks that were about to be refused ran meanwhile, and now wait 1 s outside the queue. While they still counted in the queue,
each refused the next, and only 4 of 90 queries were answered.

The two exempt proofs share the core with up to two challenges. So the script fails if one proof alone takes over 2.5 s.
`known_issue_both_coordinators_together_admit_at_most_ten_seconds_of_proofs` shows that.

**Tests:** `fails_without_an_exclusion_if_valid_proofs_are_always_outdated` failed before the fix.
`backlog_refuses_the_query_and_challenges_the_claim` and
`backlog_follows_from_the_rate_of_proofs_and_spares_an_analyst_with_few_tasks` use the new message.
`costly_tasks_have_a_backlog_before_the_first_proof_unless_the_owner_is_refused` fails without the estimate.

**Cost:** The wire protocol is `vfq/3`. Some bursts that were answered slowly are refused.
