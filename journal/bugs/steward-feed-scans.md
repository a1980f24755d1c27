# Analysts' queries made the steward's commands fail on a slow link

- **Found by:** A model tester of the core
- **Symptom:** At 285 queries a second, `steward revoke` over 1 Mbit/s exited 5 after 40 s.
- **Cause:** The steward waits for its nonce on the registry's feed, which also carried the scans of every round.
- **Fix:** Only coordinators get the scans.
- **Test:** `feed_of_the_steward_has_no_scans`
- **Cost:** None. The steward's link must still be faster than the log grows.
