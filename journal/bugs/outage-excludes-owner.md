# An outage or a protocol limit excluded healthy owners

**Found by:** Model testers of the clients and the verifier, and a model's design review.

**Symptom:** `clients/analyst_outage_excludes_owner` gave 0 instead of 500, and `verifier/large_statement_drops_honest_owner` 531
instead of 1,084. `clients/outage_exit_code_during_save` exited with 3.

**Cause:** Every end of a request without a proof counted as the owner's failure, and lasted through later attempts. Coordinators
accepted 1 MiB of scans for a proof, and rounds 2 MiB. Lost contributions were errors only below the coverage threshold.

**Fix:** An owner fails only on a coordinator's report (`row_proofs/task.rs`), and is excluded only while its proof is required.
Other failures are retried and then give exit code 5. Requests may have 3 MiB. A proof that an honest owner could not deliver
gives exit code 2.

**Tests:** `failure_of_both_coordinators_during_row_proofs_excludes_no_owner`,
`contribution_that_both_coordinators_lose_excludes_no_owner`,
`later_attempt_includes_an_owner_whose_row_proof_is_no_longer_required`, `relays_the_largest_scans_that_a_round_accepts`. No test
has an honest proof above 32 MiB.

**Cost:** While both coordinators of any selected owner are down, queries fail instead of omitting it. An owner that fails while
one coordinator is down delays a query by 8 s.

**Failed attempt:** the first version exempted only late owners, and chaos seed 2 failed. An owner's invalid proof blocked answers
while its other coordinator dropped replies. Any report on the single owner now permits its exclusion
(`invalid_proof_blocks_no_answer_while_the_other_coordinator_drops_replies`). So a result that coordinators report as not logged in
its round is still excluded as `unreachable`.
