# The test of a fork beside concurrent syncs failed now and then

- **Found by:** A full run of the tests on a busy machine
- **Symptom:** `fork_that_holds_all_results_shows_in_overlapping_operations` got "invalid consistency proof" instead of fork evidence.
- **Cause:** A coordinator can prove a fork only if its own checkpoint is the longer one. If a concurrent sync has a shorter one, whichever operation ends later fails without evidence. The test demanded evidence from that sync, and would never have ended if the query had failed instead.
- **Fix:** The test demands that the query fails for the fork, or else that the next sync has the evidence.
- **Tests:** The same one.
- **Cost:** None.
