# A literal that was compared with a formula on a code was not normalized

**Found by:** A model reviewer of outside contracts.

**Symptom:** In an outer `SELECT`, `LEFT(diagnosis_code, 3) = 'e11'` matched nothing. `= 'E11'` in an outer `FILTER` or `CASE` had no subcode warning.

**Cause:** A formula had the type of plain text, and the warning visited only `WHERE` and `HAVING`.

**Fix:** The parser follows `LEFT`, `COALESCE`, `NULLIF` and `CASE` to their column. The warning visits every condition.

**Tests:** `normalizes_a_literal_that_is_compared_with_a_formula_on_a_code`, `warns_of_a_code_without_its_subcodes_in_every_clause`, `wrong_tables_of_format_4_are_rejected_or_corrected`.

**Cost:** None at run time.
