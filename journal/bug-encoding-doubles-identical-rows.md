# Rows with equal content in another encoding were doubled

- **Found by:** A model tester of [an earlier fix](bug-fingerprint-omits-content.md).
- **Symptom:** `skip-identical` stored 45 rows instead of 25 after a Parquet list changed its writer, number type, timestamp unit or
  order of fields. So it did for JSON that had been a CSV field, and for `NULL` instead of an empty date with a compact time.
- **Cause:** List leaves were hashed by their physical bytes and their position, only JSON values were canonicalized, and any text in
  such a date column counted as a time of day.
- **Fix:** Elements hash by value, leaves by their path, and the entries of a top-level map in any order. JSON in a text field is
  canonicalized too. A date needs a nonzero digit to have a time. Timestamps outside lists had the same mistake, and ignore their unit.
- **Tests:** `tests/ingest/fingerprints.rs`, from `parquet_lists_are_compared_by_value` to `missing_date_has_no_time_of_day`.
- **Cost:** Each number in a list is formatted, and text in brackets is parsed. The hashes of the unreleased profile version 6 changed.
- **Open:** The order of a map inside another Parquet value still counts, because its entries would have to be paired across leaves at
  each level (`known_issue_order_of_a_nested_parquet_map_does_not_distinguish_rows`).
  As in earlier releases, text over 401 bytes differs between Parquet and the other formats
  (`known_issue_long_text_is_identical_in_csv_and_parquet`). No fix was attempted.
