# No audit finished for an owner that allows no groups

- **Found by:** A model tester of the core
- **Symptom:** With `max_dimensions = 0` or `max_attributes = 0`, all 34 audits of an honest owner were unfinished.
- **Cause:** Every scan of an audit has a group, so the owner made no claim.
- **Fix:** An owner that declines every scan is asked for two ungrouped sums, one of them with a filter. Other audits are unchanged.
- **Test:** `audit_finishes_for_an_owner_that_allows_no_groups` fails without the fix. On real processes, 31 of 31 audits of nine owners
  with different limits finished.
- **Cost:** A second round for such an owner. One that declines even the unfiltered sum, which no setting does, stays unfinished.
