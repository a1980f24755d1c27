# An optional identifier in only one file refused an overlap with rows of 0.1.0

- **Found by:** A model tester of the upgrade.
- **Symptom:** One new record of a JSON Lines export had a `referral_id`. `skip-identical` refused 60 identical rows, each with its own `patient_id`.
- **Cause:** If the names of the identifiers differed, their 48 bits were ignored, so all rows with equal values were one group of over 16.
- **Fix:** The rows of such a group are compared in all 64 bits, unless over 16 share the 48 bits too.
- **Test:** `rows_without_an_optional_identifier_are_identical_to_many_released_rows`.
- **Cost:** If the names differ, a load holds one more hash for each stored row that it compares.
