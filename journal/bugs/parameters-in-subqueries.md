# A parameter selected a column in a subquery, and valid ones were refused

**Found by:** A model tester of the clients.

**Symptom:** `ORDER BY sex, $1` in a subquery sorted by the column with that position. The proxy refused a parameter as a window's offset, as the digits
of `ROUND`, at the start of a second output, and as the bound of a cohort's group key. `BOOL_OR(sex = 'F')` was refused everywhere.

**Cause:** A comma started a key only outside parentheses, and there in any clause. Descriptions lacked those forms. `sqlparser` reads `name = value` as
a named argument.

**Fix:** The template tracks the clause at each depth. Descriptions accept those placeholders, and that `=` is parsed as a comparison.

**Tests:** `a_value_cannot_become_a_column_position`, `describes_placeholders_in_windows_groups_by_patient_and_round`, `composed_cohort_statements_match_duckdb`.

**Cost:** None at run time.
