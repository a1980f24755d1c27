# A malformed batch stopped the registry for good

- **Found by:** A model tester of the registry
- **Symptom:** A leader sent an entry of the single byte 0. The followers committed it, and failed to apply it, also after a restart.
- **Cause:** A follower did not decode a batch whose first byte said that it had no writes, and so did not count its nonce roots either.
- **Fix:** A follower decodes every new batch and checks that limit before it stores the batch.
- **Test:** `follower_stores_no_invalid_batch_without_writes`
- **Cost:** A follower decodes a batch without writes twice, on the consensus thread.
