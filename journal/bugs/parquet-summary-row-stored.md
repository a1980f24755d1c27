# A Parquet summary row with a timestamp was stored

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A last row labelled `Sum`, `Average` or `TRAILER` counted as a record, and one labelled `Total` was refused.
- **Cause:** [A fix](parquet-time-bytes-read-as-label.md) presented the unmapped timestamp as a date, which is a second text and an identifier.
- **Fix:** An unmapped timestamp or time is only a filled field.
- **Test:** `unmapped_parquet_timestamp_makes_no_summary_row_a_record`.
- **Cost:** A last record that alone lacks the mapped dates and codes, and has no identifier but a timestamp, always needs
  `--totals-rows`. Earlier releases decided by the timestamp's bytes.
- **Limit:** In CSV, a timestamp still counts as an identifier, so such a footer must be declared.
- **Later:** This [skipped records](parquet-timestamp-record-skipped.md), so a labelled row with a timestamp is now refused, even `Total`.
- **A short file:** `TRAILER` after fewer than 8 records was still stored, since so few records establish no shape. A last row is now refused
  if that is its only text and it lacks the mapped dates and codes (`refuses_a_trailer_after_few_records`). It is no totals label, because
  `--totals-rows skip` would then drop records whose housing is a trailer.
