# A save returned a stale checkpoint

- **Found by:** a model's review of the code (`history/k8_slow_save_is_stale`).
- **Symptom:** `--save` and `--cross-check` returned checkpoints 14 to 46 s old.
- **Cause:** freshness was checked only before the row proofs if every owner had to prove.
- **Fix:** the check follows the proofs. An expired attempt is repeated at a new checkpoint, and only changed roots are proved again. The query fails after three attempts that need no fewer proofs than an earlier one.
- **Test:** `cross_check_proves_changed_roots_again_until_its_checkpoint_is_fresh`, `cross_check_fails_if_its_roots_change_during_every_attempt`.
- **Measured:** with 30 appending owners of 400,000 to 800,000 rows on one shared core, three saves took 20 to 26 s, and their checkpoints were 4 to 7 s old. Peak load was not measured.
- **Cost:** more proofs and rounds for a save of over 10 s. If an owner publishes during each of its proofs and these take over 10 s, `--cross-check` ends with exit code 5, and `--save` [defers its proofs](save-fails-while-owner-appends.md). Python's `save` and the console still work then: they prove an answer that was fresh when it was returned.
