# An advised `--date-format` doubled a keyed overlap

- **Found by:** A model tester of ingest.
- **Symptom:** Keys such as `2025-01-03 08:30-06:00` were added again, 200 rows instead of 150, after the job gained the format that
  [an error](time-range-shifts-date.md) advises, or the exporter added seconds.
- **Cause:** That offset is hashed as text without a format, and by value with one. Both were recorded as one kind of timestamp.
- **Fix:** With a format, the key is also looked up by its hash without one. Without a format, the offset is recorded as ambiguous, so
  other spellings are refused.
- **Rejected:** Hashing it as text with a format too would miss the same instant in another offset.
- **Test:** `key_with_a_possible_time_range_matches_after_a_date_format_is_declared`.
- **Cost:** One more comparison for such keys, and 16 bytes for each row of a batch in memory.
