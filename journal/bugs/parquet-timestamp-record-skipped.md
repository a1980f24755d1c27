# Parquet records with an unmapped timestamp were skipped as totals

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** With `--totals-rows skip`, 100 of 300 records were lost, whose only text was `ALL` (a leukemia). Without the option, a
  last record with the text `Total` was lost. Each had its own unmapped timestamp, and the exit code was 0.
- **Cause:** [A fix](parquet-summary-row-stored.md) stopped counting that timestamp as a text, so the label was the row's only text.
- **Fix:** A row that would be skipped for its label is an error if it has an unmapped Parquet timestamp or time. The message names
  `--totals-rows keep` and `--footer-lines`.
- **Test:** `labeled_row_with_an_unmapped_parquet_time_is_never_skipped`. `unmapped_parquet_timestamp_makes_no_summary_row_a_record`
  now expects a refusal for `Total` too.
- **Cost:** Some files that `d04b6dd` loaded, depending on the timestamp's bytes, are refused. Records whose only text is `ALL` or
  `Total knee replacement` need `--totals-rows keep`. A real totals row with an export time needs `--footer-lines`, and such subtotals
  between records must be removed from the file.
