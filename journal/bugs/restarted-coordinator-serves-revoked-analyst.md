# A coordinator that restarted beside a stale registry node served a revoked analyst

**Found by:** A model tester of the registry's fixes.

**Symptom:** In `restarted_coordinator_serves_revoked_analyst`, a coordinator on the minority side of a partition restarted and
relayed an owner's counts 18 s after the analyst's revocation.

**Cause:** Until its first nonce was sealed, a coordinator counted its first checkpoint as current, however old that was.

**Fix:** The lag is unbounded until a nonce is sealed, and the first is submitted at once. In the coordinator's first 5 s, requests
wait for that seal, and their sender's enrollment is then checked again.

**Test:** `serves_no_analyst_before_its_first_nonce_is_sealed` fails without the fix.

**Cost:** A coordinator serves its first query one seal later.
