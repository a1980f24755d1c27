# The bytes of a Parquet timestamp were read as a label

- **Found by:** A model developer of ingest, while checking another fix on the real program.
- **Symptom:** A valid file was refused, because a row "may be a header, a trailer or a subtotal".
- **Cause:** The search for footers took the bytes of an unmapped timestamp, time or UUID for text, which had a digit in some rows only.
- **Fix:** Such a field counts as a date.
- **Test:** `bytes_of_an_unmapped_parquet_time_are_no_label`.
- **Cost:** As in CSV, a `Total` row that also has a timestamp always needs `--totals-rows`.
- **Later:** This [stored summary rows](parquet-summary-row-stored.md), and now holds only for UUIDs.
