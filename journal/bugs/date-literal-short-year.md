# The date '01-02-24' was read as the year 1

- **Found by:** a model tester, as a lead.
- **Symptom:** `service_date >= '01-02-24'` counted every row with a date. DuckDB reads the literal in the same way.
- **Cause:** `chrono` accepts a year with fewer than 4 digits.
- **Fix:** comparing a column or an aggregate with such a date is an error. `'0001-01-01'` and `'2024-1-2'` still work. Saved answers
  before version 3 keep their meaning.
- **Test:** `rejects_a_comparison_with_a_date_whose_year_is_abbreviated` failed before.
- **Cost:** one more difference from DuckDB. As a result of `CASE` or `COALESCE`, the literal is still shown as 0001-02-24.

A model tester of this fix found that a date parameter in text form passed, since the proxy parsed it first. The proxy now applies
the same rule (`rejects_a_date_with_an_abbreviated_year`).
