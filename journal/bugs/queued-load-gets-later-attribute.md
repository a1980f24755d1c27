# A load that was queued during an announcement could not be repeated

- **Found by:** a model tester of owners.
- **Symptom:** In a recovery its repetition exited with 2 for good.
- **Cause:** The root's limits on attributes were derived from the order of the roots, and the announcement's root had overtaken the load.
- **Fix:** Each root derives them from the attributes that each load has recorded.
- **Tests:** `load_that_was_queued_during_an_announcement_is_restored`.
- **Cost:** One pass over the list of loads for each root.
