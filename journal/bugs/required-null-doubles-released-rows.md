# The `--null` that an upgrade requires doubled the rows with that text

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 0.1.0 had stored the code `UNKNOWN` or the date 1900-01-01. The upgraded job needed `--null`, and 150 records gave 160 rows.
- **Cause:** The earlier reading was guessed by removing `--null`, but today's parser refuses those texts, so they fell back to NULL. The same
  held for `--value`, `--sentinel-dates null` and markers such as `None`, and for what `d04b6dd` accepted: an epoch in an announced date, and
  an ATC code as a diagnosis.
- **Fix:** A file with a replaced field is also read as each of those releases did. An exact match needs `--changed-rows skip`. A row that has
  only the values of a row of 0.1.0 is uncertain, if the user has skipped other rows of the file whose columns cannot be compared.
- **Failed attempt:** Without that condition, new records that had the date 1900-01-01 and the values of a stored row were refused, as they
  would be in every later file. So a row is still added again if its unmapped columns have changed too, and all repeats in its file have a
  replaced text: `known_issue_finds_a_replaced_row_that_has_gained_a_column`.
- **Test:** `finds_released_rows_whose_texts_the_job_has_to_replace`, `replaced_row_is_uncertain_if_repeats_have_other_columns`,
  `finds_a_drug_that_version_5_stored_as_a_diagnosis`, `version_5_read_only_an_epoch_in_an_announced_date_as_written`.
- **Cost:** On an owner with rows of 0.1.0, such a file takes at least two more passes, and two more with rows of `d04b6dd`.
