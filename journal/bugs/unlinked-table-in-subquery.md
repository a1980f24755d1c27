# An unlinked table in a correlated subquery was read as the patient's

**Found by:** A model tester of the clients.

**Symptom:** `EXISTS (SELECT 1 FROM records b, records c WHERE c.patient_id = a.patient_id AND b.sex = 'F')` counted 20 instead of 50.

**Cause:** A link to the enclosing key was accepted as the link to the earlier tables.

**Fix:** It is accepted only if an earlier table has that link too.

**Tests:** `names_each_unsupported_construct`, `composed_cohort_statements_match_duckdb`.

**Cost:** None at run time.
