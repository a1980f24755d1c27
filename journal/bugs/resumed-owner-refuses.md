# An owner that resumed from a pause refused the waiting queries

- **Found by:** A model tester of [the lease](owner-answers-revoked-coordinator.md)
- **Symptom:** After a pause of over 5 s, a healthy owner was excluded as `offline` from the queries that had waited for it.
- **Cause:** It read their requests some milliseconds before the renewal of its expired lease, and refused them at once.
- **Fix:** Tree proofs, lanes and row proofs wait for the renewal, for 3 s from the first such request. Batches of tree proofs wait in a
  queue, so that their link can read the renewal. The lease also uses `CLOCK_BOOTTIME`: by reading, it had not aged during a suspend, after
  which a revoked coordinator was answered for up to 10 s.
- **Tests:** `request_waits_for_the_renewal_of_an_expired_lease` and `link_reads_further_messages_while_requests_wait_for_their_prover`
  fail without the waits, the former in 5 of 5 runs for each of its two kinds of proof. It allows no refusal within 3 s, and needs both
  proofs in one of 5 trials. On real processes, pauses of 8 to 15 s excluded the owner in 4 of 4 trials before, and in none after.
  `request_after_a_suspend_starts_the_renewal_and_waits_for_it` only simulates a suspend. No machine was suspended.
- **Cost:** An owner that cannot renew its lease is late for 3 s before it is `offline`.
