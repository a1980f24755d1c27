# A value shifted into an unnamed column

- **Found by:** A model tester of the operator's tools.
- **Symptom:** An unquoted `1,250.00` was stored as 1.00 if the header ended with delimiters, as after a spreadsheet has saved the
  file.
- **Cause:** Only fields beyond the header had to be empty.
- **Fix:** The field after the last named one must be NULL, unless it has no digit and follows a mapped field that has one.
- **Test:** `refuses_a_field_that_may_have_shifted_into_an_unnamed_column`.
- **Cost:** Other unnamed columns in that position need a name.
- **Reviewed:** A column that every row fills is no exception. Amounts with an unquoted decimal comma shift every row, and give the same
  bytes (`refuses_an_unnamed_column_that_every_row_fills_until_it_is_named`).
