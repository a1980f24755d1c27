# A query named an owner when the coordinators awaited a recovery

- **Found by:** A model tester of recovery
- **Symptom:** While the coordinators refused queries until `steward recover`, a query failed with `for owner 0: unreachable`. Its
  exit code was 5, and no answer excluded the owner.
- **Cause:** The fetch of contributions reduced every error of a coordinator, except overload, to `unreachable`.
- **Fix:** The error gives the address and the reason of the last coordinator that reported itself unavailable, instead of the owner.
- **Test:** `coordinators_that_await_an_epoch_serve_no_revoked_analyst`, for a view and for a round.
- **Cost:** None.
- **Not changed:** If only a row proof is missing, the error says that no coordinator relayed it, without their reason.
