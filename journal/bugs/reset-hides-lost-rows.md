# After damage and a reset, a cumulative export skipped the lost rows

- **Found:** by a model tester of owners. The count was 200 instead of 1,200, with exit code 0 (`owner/reset_hides_lost_rows`).
- **Cause:** a surviving load still stood for its whole file, including the rows that it had skipped as repeats of the lost load.
- **Fix:** a renumbered load that skipped rows is neither a prefix nor a duplicate of a later file, so that file is compared row
  by row.
- **Test:** `cumulative_export_restores_the_rows_that_a_reset_gave_up`.
- **Cost:** without a key, the next such export needs `--repeated-rows`.
