# `--await-epoch` took an earlier recovery for the awaited one

- **Found by:** A model tester of recovery. The second cause was found by reading the fix.
- **Symptom:** In a network that had been recovered once, `registry recover --missing` lost a revocation. A coordinator with
  [`--await-epoch`](stale-file-serves-revoked-analyst.md) and a file from before the first recovery served that analyst.
- **Cause:** Any epoch after that of the file ended the wait. So did any restart for a new epoch, even if the coordinator had only
  followed a stale node into a history that the earlier recovery had abandoned.
- **Fix:** The epoch must also be later than that of the first checkpoint that seals the coordinator's nonce. A restart before that
  checkpoint keeps the option.
- **Rejected, not built:** A stored number of the awaited epoch would survive a restart, but a leftover one would cause the same leak.
- **Tests:** `coordinators_take_no_earlier_recovery_for_the_awaited_epoch` and
  `coordinator_awaits_an_epoch_after_it_has_followed_an_abandoned_history`. On real processes, each gets an answer without its fix.
- **Cost:** A coordinator that has the option and first reaches the registry after `steward recover` stays closed until it restarts
  without the option. That includes each one after the replacement of a majority. Its readiness probe and the runbook say so.
