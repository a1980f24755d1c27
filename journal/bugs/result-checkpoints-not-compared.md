# Checkpoints of results and receipts were not always compared

- **Found by:** a model's review of the code.
- **Symptom:** a fork after a round, or the loss of a confirmed write, could go unnoticed.
- **Cause:** commands overwrote one unlocked results file, checkpoints beyond 256 were dropped, and receipts' checkpoints were not kept.
- **Fix:** all pass through the session file's compare-and-swap before the call returns. Without a file, a full list forces a sync.
- **Test:** `fork_that_holds_all_results_shows_in_a_concurrent_process`, `detects_the_loss_of_a_confirmed_write`.
- **Cost:** one more stored checkpoint for each round, and a consistency request when another was stored meanwhile (not timed).
