# The planner chose a view that every owner declines

- **Found by** a model tester of the disclosure fix, as a lead.
- **Symptom:** `--standing-only` covered no owner, even if another view could have served the statement.
- **Cause:** the log admits views under the earlier disclosure rule, and owners apply the new one.
- **Fix:** the planner applies it to each candidate view too.
- **Test:** `a_view_that_every_owner_must_decline_is_never_used`.
- **Cost:** one disclosure check for each view that could serve a statement.
