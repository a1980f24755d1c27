# Different time ranges counted as one instant

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A record with `2025-03-03 08:30-09:30` was skipped as a repeat of one with `2025-03-03 08:00-10:00`.
- **Cause:** The end was read as an offset. [Hashing timestamps by value](encoding-doubles-identical-rows.md) spread that from keys to all fields.
- **Fix:** A negative offset needs seconds before it. In a key, mapped or not, a `T` suffices too, since Java writes instants that way.
- **Test:** `time_ranges_with_one_midpoint_differ`.
- **Cost:** A real offset in that form is compared as text, so another spelling of it is added again.
- **Later:** The tester also found that for `-08` and `-0800`. Reading those as offsets would merge `16:30:00-01` and `15:30:00-02` if
  they are sequence numbers, and lose a row. So a change of spelling is now [refused](local-time-equals-utc.md).
