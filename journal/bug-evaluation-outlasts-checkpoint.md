# A statement with many groups repeated until its timeout

**Found by:** A model tester of load.

**Symptom:** In `stress/many_groups_repeat_until_timeout`, the client computed 892,272 groups for over 10 s, discarded them and
joined a new round.

**Cause:** The computation alone outlasts the checkpoint, so no attempt can succeed.

**Fix:** Such an attempt ends the query with exit code 2. The script demands an answer, so it still fails wherever the computation
takes over 10 s. An answer would need faster code or an older checkpoint.

**Tests:** `evaluation_that_outlasts_any_checkpoint_is_a_usage_error`.

**Cost:** The limit depends on the analyst's machine.
