# An owner did not build a view that became standing

- **Found by** a model tester of the upgrade: `operator/upgrade_promoted_view`.
- **Symptom:** the owner still declined an on-demand view of 0.1.0 after the steward had made it standing.
- **Cause:** a view that was once declined counted as processed.
- **Fix:** it is pending again once the reason has gone.
- **Test:** `builds_an_on_demand_view_that_becomes_standing`.
- **Cost:** the policy is checked again for each declined view at each new state.
