# A delayed feed hid a revocation from a coordinator

- **Found by:** A model tester of the registry, as a lead
- **Symptom:** In a test with slow registry nodes, a coordinator served an analyst more than 10 s after the revocation.
- **Cause:** It measured the age of its state from the arrival of the last checkpoint, however old that was.
- **Fix:** It measures from the last nonce of its own that it has seen sealed. Such a probe also makes it change nodes.
- **Test:** `serves_no_revoked_analyst_although_the_feed_is_delayed`
- **Cost:** One more leaf in each batch of nonces, and a nonce every 4 s from an idle coordinator.
- **Open:** An owner has no such limit, so it answers a revoked coordinator until it reaches another
  (`known_issue_answers_nothing_after_ten_seconds_without_a_fresh_checkpoint`).
- **Tried:** Owners refused requests 10 s after their last sealed nonce. After the only running coordinator restarted, answers
  excluded a healthy owner or failed in 4 of 7 trials. With owners that also renewed before they served a new connection, none of
  10 trials did. That version has not run under `vfq chaos` or overload, where a sync of over 4.5 s would exclude a healthy owner.
