# A root in flight during `steward recover` hid the rows of a lost root

- **Found by:** A model tester of recovery
- **Symptom:** A restored owner loaded other rows before the recovery, and published during it, for a restored view or a load. An answer
  with full coverage counted 350 of 550 confirmed rows.
- **Cause:** Any root with enough rows ended `Incomplete`, even one that was signed before the owner had compared its rows.
- **Fix:** The root must have the lost row log root, or a `previous_root` that also hashes the lost root, which the owner signs only
  after the comparison. Other roots are admitted and keep the exclusion. A second consistency proof was rejected as a design, because
  `row_log_proof` is not signed, so a coordinator could remove it.
- **Test:** `root_that_was_signed_before_the_restoration_does_not_end_the_exclusion`
- **Cost:** An admission rule of the unreleased format version 3 changes. An intact owner with a root in flight publishes one more.
