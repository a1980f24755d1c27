# Rows with equal content in another encoding were doubled

- **Found by:** A model tester of [an earlier fix](fingerprint-omits-content.md).
- **Symptom:** `skip-identical` stored 45 rows instead of 25 after a Parquet list changed its writer, number type, timestamp unit or
  order of fields. So it did for JSON that had been a CSV field, and for `NULL` instead of an empty date with a compact time.
- **Cause:** List leaves were hashed by their physical bytes and their position, only JSON values were canonicalized, and any text in
  such a date column counted as a time of day.
- **Fix:** Elements hash by value, leaves by their path, and the entries of a top-level map in any order. JSON in a text field is
  canonicalized too. A date needs a nonzero digit to have a time. Timestamps outside lists had the same mistake, and ignore their unit.
- **Tests:** `tests/ingest/fingerprints.rs`, from `parquet_lists_are_compared_by_value` to `missing_date_has_no_time_of_day`.
- **Cost:** Each number in a list is formatted, and text in brackets is parsed. The hashes of the unreleased profile version 6 changed.

## A second fix

A model tester of the operator's tools found the two cases of timestamps, each as 200 rows instead of 150.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Nested maps | Entries were paired across leaves only at the top level | The value is rebuilt from the repetition levels, and every map is sorted | `order_of_a_nested_parquet_map_does_not_distinguish_rows`, `list_of_parquet_maps_has_an_order_only_between_its_maps` |
| Text over 401 bytes | Only Parquet replaced its end by a hash | The whole text is hashed | `long_text_is_identical_in_csv_and_parquet` |
| Timestamps and UUIDs | Parquet hashed their bytes, and other formats their spelling | They hash by value, as in keys | `timestamp_is_identical_in_each_format`, `uuid_is_identical_in_csv_and_parquet` |
| INT96, also in keys | It was cut to milliseconds, which also merged different rows | The remainder is kept, except in released hashes | `int96_timestamp_keeps_its_nanoseconds` |

- **A wrong first try:** Midnight in UTC equalled the bare date in a mapped column too. A fingerprint must separate whatever the key
  separates, because a file with stored digests is skipped before keys are compared. An existing test of keys showed this.
- **Cost:** The hashes of profile version 6 changed again. Each text timestamp is parsed, and its row hashed in both versions. A third
  sum keeps the matches with released rows of canonical JSON. Long texts are copied once more. The time was not measured.

## Numbers and booleans

- **Symptom:** `12.50` in CSV differed from that number in Parquet, as `True` did from a boolean, so the row was added again.
- **Rejected:** Reading such text as a number would merge the codes `250.1` and `250.10`, and so lose rows.
- **Fix:** 48 bits of a field hash cover the shortest spellings, and 16 the written ones. A row that matches only in the 48 is refused.
- **Tests:** `refuses_a_row_that_differs_only_in_the_spelling_of_a_number_or_boolean`, `codes_that_are_equal_as_numbers_stay_distinct`.
- **Cost:** Two rows that differ only in two longer spellings, such as `1.50` and `1.500`, count as identical once in 65,536 cases.
  Rows of earlier releases still match only as written.
