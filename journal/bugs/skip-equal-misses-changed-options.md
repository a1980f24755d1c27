# A `skip-equal` job doubled the rows that a changed option altered

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A rolling export with an unmapped batch number gained `--null`, and gave 153 rows instead of 150.
- **Cause:** The comparison under recorded options required equal unmapped fields.
- **Fix:** With `skip-equal`, its remaining rows are matched by their mapped values.
- **Test:** `skip_equal_ignores_unmapped_fields_under_earlier_options`.
- **Cost:** Up to two more passes for each set of recorded options that changes a row.
