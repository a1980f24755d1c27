# A slow registry let the leases of healthy owners expire

- **Found by:** A model tester of the core
- **Symptom:** While nonces took over 2 s to seal and the catalog changed, connected owners were excluded as `offline`.
- **Cause:** The periodic check dropped its request after 2 s. The fallback started with 4.5 s of the lease left, and started again
  whenever another sync had installed a state meanwhile.
- **Fix:** A check keeps its first request for 5 s, which is the coordinator's own timeout, and checks overlap. So nonces are at most 5 s
  apart, and any that is sealed renews the lease in time. The request ends when the owner's links change, since it would otherwise keep
  serving a revoked coordinator.
- **Test:** `checkpoint_of_a_slow_registry_renews_the_lease` fails if the late request is dropped. On real processes whose registry took
  1.9 and 2.4 s for each `fsync`, 9 and 17 of 80 queries excluded an owner before, and none after.
- **Cost:** During such a delay an owner checks every 4 s instead of every 8 s, as it already did beside dead coordinators.
