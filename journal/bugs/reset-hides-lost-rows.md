# After damage and a reset, a cumulative export skipped the lost rows

- **Found:** by a model tester of owners. The count was 200 instead of 1,200, with exit code 0 (`owner/reset_hides_lost_rows`).
- **Cause:** a surviving load still stood for its whole file, including the rows that it had skipped as repeats of the lost load.
- **Fix:** a renumbered load that skipped rows is neither a prefix nor a duplicate of a later file, so that file is compared row
  by row.
- **Test:** `complete_export_restores_the_rows_that_a_reset_gave_up`, `keyed_append_after_lost_keys_is_refused_until_a_replace` and
  `cumulative_export_skips_no_record_after_a_reset_with_damaged_keys`. The last replaces the script, whose flipped bit now hits keys instead of rows.
- **Cost:** without a key, the next such export needs `--repeated-rows`.
