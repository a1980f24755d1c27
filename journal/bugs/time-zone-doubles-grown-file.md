# Adding `--time-zone` stores the rows of a grown file again

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 100 rows without a key and with a `service_date` such as `2025-02-01T00:30:00Z` load without a zone. The file grows to 150
  rows and loads with `--time-zone America/Los_Angeles`, which moves every date. The owner has 250 rows, and the exit code is 0. A rolling
  export with `skip-identical` gives 200 instead of 150. `d04b6dd` does the same.
  The second file has another name; under the same name, the grown file is refused.
- **Cause:** Every hash of a row covers its stored values, which depend on options that no load recorded.
- **Fix:** A profile records those options, and the index lists them by source. A file is read again with each other set, and compared
  with the loads that had it. A match is a changed record. If the file is invalid with a set, because it needs a new `--null` or format,
  fewer of the recorded options apply. For loads of earlier releases, the file is read without its zone.
- **Rejected:** Refusing every file after a change of options. Jobs add `--value` entries routinely, and most change no stored record.
- **Tests:** `refuses_a_grown_file_after_a_change_of_the_time_zone`, `key_matches_after_a_change_of_an_option`,
  `earlier_zone_applies_although_the_file_needs_a_new_option`, `pipe_is_compared_under_the_time_zone_of_an_earlier_load`,
  `respelled_key_of_a_release_matches_after_the_job_gains_a_time_zone`.
- **Cost:** Two more passes over the file for each other valid set, and a second comparison if values differ. An upgraded job with
  `--time-zone` always pays that once. A pipe stays in memory up to 64 MiB. The unreleased profile version 6 changed, and the index is rebuilt once.
- **Open:** [Most changes](released-rows-miss-new-null.md) cannot be undone for the rows of earlier releases. Over 64 KiB of `--null` and
  `--value` are not recorded either. [Larger pipes](large-pipe-ignores-earlier-options.md) were fixed later.

One run each of a load of 500,000 rows, half of them stored, with `skip-identical` on 4 cores:

| Changed option | `e7ed4f0` | With the fix |
| --- | --- | --- |
| None | 1.5 s | 1.6 s |
| A `--null` that changes no row | 1.8 s | 2.3 s |
| `--time-zone` | 3.0 s, and doubled rows | 5.8 s |
