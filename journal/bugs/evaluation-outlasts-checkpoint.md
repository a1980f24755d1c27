# A statement with many groups repeated until its timeout

**Found by:** A model tester of load.

**Symptom:** In `stress/many_groups_repeat_until_timeout`, the client computed 892,272 groups for about 10 s, discarded them and
joined a new round.

**Cause:** The computation takes most of the checkpoint's lifetime, so another attempt expires too.

**Fix:** An expired attempt with over 5 s of computation ends the query with exit code 2. The script demands an answer, so it
still fails. Merging the groups in a hash table saved under a tenth of the time, and was discarded.

**Tests:** `evaluation_that_takes_most_of_an_expired_attempt_is_a_usage_error`.

**Cost:** The limit depends on the analyst's machine.
