# A query that selects no owner timed out beside other queries

- **Found by:** A model tester of the clients. It is a regression of this release.
- **Symptom:** With a slow disk and 64 busy connections, such a statement exited with 5 after its timeout.
- **Cause:** It waits until its state has reached the session file's checkpoint, and read that again after each sync. Other queries kept it ahead.
- **Fix:** It reads the stored size once, which covers every answer that preceded the query.
- **Tests:** `test_query_of_no_owner_ends_while_others_store_checkpoints`.
- **Cost:** None.
