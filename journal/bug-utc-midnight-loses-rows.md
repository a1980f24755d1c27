# Midnight in UTC counted as local midnight

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** In Los Angeles, `2025-03-02T00:00:00Z` was skipped as a repeat of `2025-03-01 00:00:00`, and added again after `2025-03-01T16:00:00-08:00`.
- **Cause:** Since [timestamps hash by value](bug-encoding-doubles-identical-rows.md), a written midnight equalled the stored date even if the zone had shifted that.
- **Fix:** As in keys, it does so only without a shift.
- **Test:** `utc_midnight_of_another_local_date_is_a_time_of_day`.
- **Cost:** With `--time-zone`, each written midnight is parsed once more.
- **Open:** In a mapped key, `00:00:00-08:00` equals the bare date and so differs from `08:00:00Z`
  (`known_issue_mapped_midnight_matches_its_instant_in_another_offset`). Without a key, a mapped `00:00Z` differs from `09:00+09:00`
  for the same reason. No fix was tried.
- **Open:** A time without an offset equals that time in UTC, now without a key too, so an otherwise identical record can be skipped
  (`known_issue_local_time_differs_from_that_time_in_utc`). Parquet's local and UTC timestamps have always matched each other, and each
  now matches its text. Undoing either would double whole overlaps, which is more likely.
