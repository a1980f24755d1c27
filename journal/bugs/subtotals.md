# Subtotals were counted, and records were skipped as totals

- **Found by:** A model tester of data files.
- **Symptom:** The cases `subtotal-with-date`, `subtotal-with-null-marker`, `totals-skip-drops-records` of `files` did not give
  their expected rows.
- **Cause:** Words alone decided, and `NULL` counted as a date.
- **Fix:** A row with a totals phrase is compared with the sums of the records above it.
- **Test:** `refuses_subtotals_that_have_a_date`, `skips_a_phrase_between_records_only_if_it_holds_their_sum`,
  `every_line_is_stored_or_counted_unless_the_file_is_refused`.
- **Cost:** `--totals-rows skip` refuses a row such as `Average for March` between records.
- **Failed attempt:** Accepting one matching column still dropped a record that repeated the previous `days_supply`.
