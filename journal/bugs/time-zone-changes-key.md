# Adding `--time-zone` doubled keyed rows

- **Found by:** A model tester of the operator's tools.
- **Symptom:** With a mapped UTC timestamp in the key, the next overlapping export added every record again whose date the zone moved.
- **Cause:** A key's hash covers the stored date.
- **Fix:** A timestamp that names a zone is also looked up under the day before and the day after, for up to two date columns. This finds
  keys of `d04b6dd` too. A match is a stored record with other values: an error until `--changed-rows skip`.
- **Rejected:** Hashing only the instant. A written midnight equals the bare date, so `00:00Z` and a local midnight would be one key.
  It would not help stored keys either.
- **Test:** `timestamp_key_matches_after_a_change_of_the_time_zone`. Keys of `d04b6dd` were checked on the real programs only.
- **Cost:** Two more comparisons for one such column, and eight for two. West of UTC, a key at exactly `00:00Z` matches a stored key of
  that bare date or its local midnight.
- **Later:** Other keys and other options are found by [reading the file with the earlier options](time-zone-doubles-grown-file.md).
