# A timeout at a pin advised revoking healthy owners

- **Found by:** a model tester of limits.
- **Symptom:** A query or study whose own link was too slow ended with the advice to revoke or reset the missing owners.
- **Cause:** The message had one remedy for every reason.
- **Fix:** If each reason is the analyst's link, a coordinator or an owner's rate limit, it advises a longer timeout or a smaller request.
- **Later:** a model tester of the core found the same advice for a busy owner's row proofs. Those now have their own reasons too.
- **Tests:** `timeout_advises_a_revocation_only_if_the_owner_has_failed`, `pending_pin_advises_a_revocation_only_for_a_failed_owner`.
- **Cost:** None.
