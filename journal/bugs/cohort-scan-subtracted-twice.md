# A cohort scan was subtracted twice

**Found by:** A model tester of the clients.

**Symptom:** A count that admits rows without a key was 50 instead of 130, and Verified.

**Cause:** Once the cohort's test simplified to true, the added and the subtracted patient scan were one scan. The plan marked a source as
subtracted by its value, so both uses were.

**Fix:** The plan marks it by its position. The scans are unchanged, so an earlier file verifies with the corrected table and a warning.

**Tests:** `composed_cohort_statements_match_duckdb`, `wrong_tables_of_format_4_are_rejected_or_corrected`.

**Cost:** None at run time.
