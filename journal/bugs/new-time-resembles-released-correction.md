# A new record at another time is refused as a correction of a row of 0.1.0 (open)

- **Found by:** A model tester of the fixes for times.
- **Symptom:** With `--date-format %Y%m%d%H%M` and no key, 0.1.0 had stored a patient at 08:30. A record of that patient at 16:30 with another
  amount is refused as a possible correction. So is one that differs in a Parquet list. `1427fc7` loaded both.
- **Cause:** 0.1.0 hashed neither that time nor a list, so the stored row may as well be the one that the new row corrects.
- **Rejected:** Skipping the check for such files, because [real corrections](keyless-correction-doubles-released-row.md) would count twice again.
  The refusal changes no count, and `--repeated-rows keep` or `skip-identical` loads the file.
- **Test:** `known_issue_loads_a_new_record_at_a_time_that_a_released_row_lacks`
