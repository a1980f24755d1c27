# A repeated revocation exited with 0 and logged nothing

- **Found by:** A model tester of the registry
- **Symptom:** After a forced recovery, `steward revoke` printed "Made 0 changes", and the party was still served.
- **Cause:** [An earlier fix](unconfirmed-write-hides-revocation.md) turns a conflict with the log into an unlogged revocation.
  The steward looked for unlogged enrollments before that step.
- **Fix:** It looks afterwards, exits with 4, and names `steward recover`.
- **Test:** `repeated_revocation_fails_while_the_log_has_another_statement`
- **Cost:** None.
