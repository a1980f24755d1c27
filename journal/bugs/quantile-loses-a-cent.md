# An interpolated quantile of decimals lost a cent

**Found by:** A model tester of the clients.

**Symptom:** `QUANTILE_CONT(x, 0.95)` of 10.00, 10.00 and 30.00 was 27.99.

**Cause:** The fraction was a double just below 0.9, and the product was truncated.

**Fix:** Decimals are interpolated in integers. The `SELECT` on `records` rounds toward zero, as DuckDB does.

**Tests:** `interpolates_decimals_exactly`, `composed_cohort_statements_match_duckdb`.

**Cost:** None at run time.
