# Rows without a key were misjudged as identical or as different

- **Found by:** Model testers of owners.
- **Symptom:** A row that differed only in a Parquet list or in a time without a colon was skipped. One that differed only in JSON
  escapes was added by `skip-identical`. A search for the same mistake found Parquet text, of which only 401 bytes counted.
- **Cause:** Fingerprints covered the written bytes of a field, and only some fields.
- **Fix:** New loads hash the whole decoded content, and their layout says so. The reader also computes the earlier hashes, with
  which it searches the loads of earlier releases, after the new ones.
- **Tests:** `tests/ingest/fingerprints.rs`. `rows_of_released_loads_still_match` has hashes that `d04b6dd` computed.
- **Cost:** Parquet lists are read, and unmapped JSON arrays and objects are parsed again for each level. In one run of test builds,
  `ingest` took 3.1 instead of 1.0 s of CPU for 500,000 nested objects, and 0.9 instead of 0.6 s for a million CSV rows. The unreleased profile
  version 6 changed.
- **Open:** A hash that an earlier release stored cannot be completed, because the fields are not stored
  (`known_issue_released_row_differs_from_one_with_another_time`). Refusing every such match would refuse each overlapping export
  after the upgrade, which loads rightly.
