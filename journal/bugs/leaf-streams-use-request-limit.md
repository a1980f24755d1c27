# Streams of leaf hashes used up an analyst's requests

- **Found by:** a model tester of certificates and proofs.
- **Symptom:** 80 sessions of one analyst, at 120 queries a second, were refused for exceeding 2,000 requests a second.
- **Cause:** Each response of a stream, one for each checkpoint, was charged as a request of the key.
- **Fix:** Those responses have their own limit of the same size, at which only the stream ends.
- **Tests:** `streams_are_limited_and_use_up_no_requests`.
- **Cost:** One key can cause twice as many responses.
