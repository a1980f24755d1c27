# A follower ignored a diverged checkpoint

- **Found by:** A model's review of the code
- **Symptom:** By reading only.
- **Cause:** `take_early_checkpoint` discarded the error.
- **Fix:** The node halts, as on the other path.
- **Test:** `keeps_a_checkpoint_that_precedes_its_seal_if_their_roots_match`
- **Cost:** None.
