# A local time was compared as a time in UTC

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** In Los Angeles, `18:00:00Z` was skipped as a repeat of `18:00:00`. Overlaps doubled when `-08`, `-0800` or a mapped
  `00:00:00-08:00` returned in UTC.
- **Cause:** A row has one hash, but such a text has two possible meanings.
- **Fix:** A profile records the kinds of timestamp in each identifying column. If two files' kinds cannot be compared, rows with equal
  mapped values are refused until `--repeated-rows` decides. No hash changed.
- **Rejected, without code:** Hashing local times in the zone doubles exports that only dropped their `Z`. Looking up a local midnight
  as the bare date merges `23:00Z` and `00:00Z` in Berlin.
- **Tests:** `local_time_is_not_compared_with_a_time_in_utc`, `refuses_to_compare_an_ambiguous_offset_with_another_spelling`,
  `only_a_code_equates_a_mapped_midnight_with_its_instant_in_utc`.
- **Cost:** With a local `--time-zone`, an overlapping export whose UTC times gain or lose their `Z` was skipped rightly, and now needs
  `skip-equal`. Without a mapped date, values always overlap, so such a job needs a new source.
- **Open:** Kinds are recorded for each column and not each row, so a column that mixes them is compared as before
  (`known_issue_local_time_differs_from_that_time_in_utc`). Refusing it would stop every overlap of a job that always mixes them.
- **Since then:** [A code](constant-flags-decide-uncertain-rows.md) decides instead of `--repeated-rows`.
