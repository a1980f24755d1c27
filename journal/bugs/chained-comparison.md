# A comparison before IN or BETWEEN had the wrong precedence

- **Found by:** a model tester, as a lead.
- **Symptom:** in `HAVING` and in outputs, `a = b IN (TRUE, FALSE)` meant `(a = b) IN (TRUE, FALSE)`, while DuckDB reads
  `a = (b IN (TRUE, FALSE))`. `1 < COUNT(*) < 5`, which DuckDB rejects, was true for every count.
- **Cause:** `sqlparser` gives comparisons, `IN` and `BETWEEN` one precedence, and associates them to the left.
- **Fix:** such a chain needs parentheses. `a > 1 = TRUE` has only one meaning, and still works. Saved answers before version 3 keep
  their meaning.
- **Test:** `rejects_a_test_of_a_comparison_without_parentheses` failed before.
- **Cost:** an error for two forms that DuckDB accepts.
