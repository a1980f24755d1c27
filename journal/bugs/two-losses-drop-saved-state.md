# A second disaster before `steward recover` dropped the saved state

- **Found by:** A model tester of the operator's tools
- **Symptom:** A retired attribute answered again, and a restored owner counted with 100 of 300 rows. The report had no warning.
- **Cause:** The recovery took the largest lost state to extend all others, but they were different histories of one epoch.
- **Fix:** It also restores each lost state that the changes of a larger one do not turn into that one. The test found a second
  cause: `state.vfq` was dropped silently if it exceeded the end of a key set whose majority was replaced later. It is now used.
- **Test:** `restores_the_histories_of_two_disasters`
- **Cost:** This comparison is no consistency proof: it misses a history all of whose changed records the larger one has changed
  again. Of two lost roots, the larger is restored. So the report warns of unknown writes whenever a file holds a lost state.
