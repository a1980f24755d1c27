# A slow registry let leases expire while one coordinator was down

- **Found by:** A model tester of the core
- **Symptom:** With 2.4 s for each `fsync` of the registry and one coordinator stopped, 8 of 60 queries excluded a healthy owner.
- **Cause:** [The earlier fix](lease-renewal-starves.md) kept only a check's first request for 5 s. If that went to the dead
  coordinator, the fallback dropped the live one's response after 2 s. A sync that had to be repeated also discarded its sealed nonce.
- **Fix:** Fallbacks wait for 5 s too. Every sealed nonce renews the lease, unless its state changes the coordinators and is not installed.
- **Tests:** `late_response_to_a_fallback_renews_the_lease` and `sync_that_must_be_repeated_renews_the_lease`. On real processes,
  9 and 2 of 60 queries excluded an owner before, and none in two runs after.
- **Cost:** A fallback that gets no response holds its connections for 5 s instead of 2 s.
