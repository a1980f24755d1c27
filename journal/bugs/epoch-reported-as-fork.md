# A new epoch was reported as an outage, and then as a fork

- **Found by:** A model tester of clients.
- **Symptom:** An analyst whose proxy had seen a lost checkpoint got exit code 5 after `steward recover`, and later fork evidence.
- **Cause:** The stored state was old enough to survive. The comparison with the stored checkpoint ignored epochs.
- **Fix:** Two inconsistent checkpoints of different epochs give the error that names `vfq party join`.
- **Test:** `reports_an_epoch_that_has_lost_the_stored_checkpoint_but_not_the_stored_state`.
- **Cost:** None.
