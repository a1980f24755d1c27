# Three further ways to double rows

- **Found by:** a model tester of the repairs to ingest. The counts are from the real programs, before and after the fixes.

## A newly filled column

- **Symptom:** After 2 rows of 0.1.0, a file with a `--source` repeated one key and gave 4 rows. It is now refused.
- **Cause:** A profile of 0.1.0 does not record empty columns, so a file with one value in such a column seemed to be another table.
- **Fix:** The test for empty columns applies to each row instead of the file, as the tester suggested.
- **Test:** `source_with_a_newly_filled_column_repeats_no_released_key`.
- **Cost:** Each file of a named source is also compared with the other tables of 0.1.0. A row of a really different table can match
  by its shared columns alone, and then needs [`--independent-source`](equal-row-blocks-source.md).

## A Parquet time of day

- **Symptom:** One row in three units and in CSV was stored 4 times, and is now stored once.
- **Cause:** Only timestamps were hashed without their unit. Keys had the same mistake.
- **Fix:** A time hashes as the text `08:30:00`.
- **Test:** `time_of_day_is_identical_in_each_parquet_unit`.
- **Cost:** The hashes of the unreleased profile version 6 changed.

## A short version under `keep`

- **Symptom:** The first 2 of 3 stored rows gave 5. The tester saw it when an export grew between the two commands of a split restore.
- **Cause:** Fewer than 8 equal rows counted as a coincidence, although one row suffices to recognize a grown file.
- **Fix:** Any number is refused if the stored load had at least as many rows before them as the file has. A grown file whose few new
  rows equal another whole file is no version of it, and is still added.
- **Tests:** `keep_adds_no_short_earlier_version`, `keep_refuses_an_unidentified_later_version_of_a_short_file`.
- **Cost:** A short file of new records that equals the start of a load needs `--load-id`.
