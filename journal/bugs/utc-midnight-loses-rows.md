# Midnight in UTC counted as local midnight

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** In Los Angeles, `2025-03-02T00:00:00Z` was skipped as a repeat of `2025-03-01 00:00:00`, and added again after `2025-03-01T16:00:00-08:00`.
- **Cause:** Since [timestamps hash by value](encoding-doubles-identical-rows.md), a written midnight equalled the stored date even if the zone had shifted that.
- **Fix:** As in keys, it does so only without a shift.
- **Test:** `utc_midnight_of_another_local_date_is_a_time_of_day`.
- **Cost:** With `--time-zone`, each written midnight is parsed once more.
- **Later:** Other spellings of a midnight, and times without an offset, are [refused where they cannot be compared](local-time-equals-utc.md).
