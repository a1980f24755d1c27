# Files that were not part of a table were loaded

- **Found by:** A model reviewer of outside contracts.
- **Symptom:** Removed and uncommitted files of Delta partitions, Iceberg and Spark streaming tables were stored, as was `.batch=7.old`. A
  `.csv.gz` part of 0 bytes let a `replace` retract its rows, while an intact empty one refused the directory.
- **Cause:** Only two log directories were known, and only below the given one. The exception for `=` also applied after `.`. Emptiness was
  the size before decompression.
- **Fix:** The directory and its ancestors are checked for four kinds of log, and each directory for the markers of jobs. Emptiness is
  decided after decompression. A binary part of 0 bytes is an error except in an append, which loses nothing by skipping it.
- **Tests:** `refuses_a_directory_that_may_not_be_its_table`, `directory_is_one_load_whatever_the_order_and_the_names_of_its_files`,
  `binary_part_of_zero_bytes_changes_no_stored_row`.
- **Cost:** Four file system calls for each directory.
