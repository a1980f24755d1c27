# With `keep`, a changed option doubled the unchanged rows of a grown file

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A grown Parquet file or pipe with a new `--null` and `--changed-rows skip` gave 245 rows instead of 150.
- **Cause:** Only the changed rows of a prefix under the recorded options were omitted. `keep` compares no other rows.
- **Fix:** All rows of that prefix are omitted.
- **Test:** `keep_omits_the_unchanged_rows_of_a_prefix_with_other_options`.
- **Cost:** None.
