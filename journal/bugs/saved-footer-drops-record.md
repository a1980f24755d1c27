# A saved `footer_lines` dropped a record

- **Found by:** A model tester of data files.
- **Symptom:** A later file without its footer lost its last record, with exit code 0.
- **Cause:** The declared lines were removed unread.
- **Fix:** The first of them is parsed after the records. If it has their shape and valid values, a saved setting refuses the
  file. `--save-mapping` records whether the footer of its own file was such a row.
- **Test:** `saved_footer_omits_no_valid_record_unless_the_mapping_allows_it`, which was an expected failure before.
- **Cost:** An older mapping for a footer that looks like a record needs `allow_record_as_footer`.

A model tester of owners found that the check of values still dropped a record that was invalid or had the file's first decimal
point, and that an export without records was refused. Only the shape decides now.

## Two related attempts that were undone

- Refusing text timestamps in UTC without `--time-zone`, as for Parquet. Synthea's export, which loads rightly, has them.
- Refusing the ICD-9 range E900 to E999, for which ICD-10 has no category. Two tests with generated codes failed, and so would
  users' synthetic data. A real ICD-9 column is already refused for its numeric codes, unless it holds only E and V codes.
