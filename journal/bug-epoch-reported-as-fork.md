# A new epoch was reported as an outage, and then as a fork

- **Found by:** a model tester of the clients.
- **Symptom:** an analyst whose proxy had seen lost checkpoints got exit code 5, and later fork evidence, instead of the advice to `join`.
- **Cause:** the stored state was older than the stored checkpoint, and survived the disaster. Only the comparison of states knew epochs.
- **Fix:** the comparison of any two checkpoints reports a new epoch if that lacks the other, unless the analyst has joined it.
- **Test:** `reports_an_epoch_that_has_lost_the_stored_checkpoint_but_not_the_stored_state` failed before.
- **Cost:** none.
