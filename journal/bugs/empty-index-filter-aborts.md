# A window on an index date that no row defines aborted

**Found by:** A model tester of studies.

**Symptom:** `vfq explain` panicked, and `vfq query` reported an attribute that is not in the schema.

**Cause:** A false index filter was taken for a statement without windows, so an ordinary scan got the window's derived column.

**Fix:** That scan is built only from filters without a window.

**Tests:** `composed_cohort_statements_match_duckdb`.

**Cost:** None at run time.
