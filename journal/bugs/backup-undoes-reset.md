# An old backup published a file that had been taken back

- **Found:** by a model tester of owners. Restoring `rows` from before a reset raised the count from 100 to 150
  (`owner/old_backup_republishes_removed_file`).
- **Cause:** rows beyond the logged ones always counted as an unpublished load.
- **Fix:** `rows` records the reset count. A copy from before a reset that has more rows than were published since is refused. A
  copy without a count is refused if the extra rows were once confirmed.
- **Test:** `backup_from_before_a_reset_does_not_publish_removed_rows`.
- **Cost:** new record types in `rows`. Publishing such a copy on purpose takes another reset.
