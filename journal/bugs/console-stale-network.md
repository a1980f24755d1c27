# The console's record count and attributes went stale

- **Found by** a model tester of the console.
- **Symptom:** they changed only after a reload.
- **Cause:** the page fetched them once.
- **Fix:** it fetches them after each query.
- **Test:** `test_console_refreshes_the_network_after_a_query`.
- **Cost:** one local request for each query.
