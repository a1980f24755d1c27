# A delayed feed hid a revocation from a coordinator

- **Found by:** A model tester of the registry, as a lead
- **Symptom:** In a test with slow registry nodes, a coordinator served an analyst more than 10 s after the revocation.
- **Cause:** It measured the age of its state from the arrival of the last checkpoint, however old that was.
- **Fix:** It measures from the last nonce of its own that it has seen sealed. Such a probe also makes it change nodes.
- **Test:** `serves_no_revoked_analyst_although_the_feed_is_delayed`
- **Cost:** One more leaf in each batch of nonces, and a nonce every 4 s from an idle coordinator.
- **Owners** got [such a limit later](owner-answers-revoked-coordinator.md).
