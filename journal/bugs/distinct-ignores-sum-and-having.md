# DISTINCT ignored a sum, and moved HAVING to other records

**Found by:** A model tester of the clients.

**Symptom:** `SELECT DISTINCT patient_id, SUM(x) ... GROUP BY patient_id, key` counted one row for each patient. With `HAVING` on the dropped key, a
join filtered the joined records.

**Cause:** A sum did not record its group keys, so it passed for a value of the patient. `HAVING` stayed outside the test that the patient has a row.

**Fix:** A sum has its keys. It is refused in `DISTINCT` or `GROUP BY` without them, and as a column of a second record. `HAVING` on a dropped
key is part of that test.

**Tests:** `composed_cohort_statements_match_duckdb`, `names_each_unsupported_construct`.

**Cost:** None at run time.
