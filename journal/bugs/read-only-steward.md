# Resets and views failed in a read-only steward's directory

- **Found by:** A model's review of the code. A model developer reproduced it on a running network
- **Symptom:** Without a current `joined.vfq`, `owner reset`, `view create` and `view retire` exited with 1. They worked with `d04b6dd`.
- **Cause:** [An earlier fix](steward-backup-keeps-old-coordinators.md) made them update the configuration first.
- **Fix:** A failure of that update is a note.
- **Test:** `resets_and_changes_views_although_its_files_cannot_be_written`
- **Cost:** Unlike `d04b6dd`, they need a `session_file` in a writable directory, because [an unwritable one hid a
  rollback](session-file-faults.md).
