# HAVING ignored an alias in a subquery by patient

**Found by:** A model tester of the clients.

**Symptom:** `COALESCE(sex, 'U') AS sex ... HAVING sex = 'U'` tested each record's own value. In a correlated subquery, an enclosing column hid an alias.

**Cause:** Aliases were searched last, and a column counted as grouped if any key read it.

**Fix:** As in DuckDB, only a column that is itself a key precedes an alias, and an alias hides an enclosing column. A column outside
aggregates and keys is an error, in outputs too.

**Tests:** `composed_cohort_statements_match_duckdb`, `names_each_unsupported_construct`.

**Cost:** Some statements that DuckDB rejects are now refused.
