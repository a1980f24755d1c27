# Answered challenges count against the quota for their proving time (open)

- **Found by:** A model tester of the core
- **Symptom:** More than a minute after eight costly challenges were answered, a ninth was rejected.
- **Cause:** A challenge has one expiry for both its quota and the next challenge of its owner.
- **Rejected:** Expiring it after the minute would let an analyst keep an owner proving all the time. A second time changes the
  hashed state, and so needs a network format. Neither was built. The delay changes no answer.
- **Test:** `known_issue_answered_challenge_frees_its_quota_after_a_minute`
