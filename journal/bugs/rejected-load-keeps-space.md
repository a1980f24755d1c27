# A rejected load kept its disk space

- **Found:** by a model tester of owners. The corrected file then exceeded `disk_bytes` (`owner/rejected_load_keeps_disk_quota`).
- **Cause:** the confirmation of an earlier load synced the staged columns, and a rollback removed only unsynced records.
- **Fix:** an abort truncates to the first staged column, and writes the confirmation again.
- **Test:** `aborted_load_frees_its_space_although_another_was_confirmed_meanwhile`.
- **Cost:** a crash between the two steps leaves the earlier load unconfirmed on disk until the next start compares it with the
  log.
