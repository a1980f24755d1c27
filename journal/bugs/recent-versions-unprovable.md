# Recent versions became unprovable

- **Found:** by model testers (`history/version_unprovable_after_kill`, `owner/restore_loses_old_versions`) and a model's code
  review.
- **Cause:** nothing added a commitment that a crash or a restore had cost the history, and one failed read rotated that file.
- **Fix:** a start adds the journal's versions and the logged one. Only an intact, expired record causes a rotation. After a
  restore of `rows` alone, versions before the logged one stay unprovable.
- **Test:** `logged_version_stays_provable_although_the_history_lacked_it`, `damaged_first_record_does_not_drop_the_older_file`.
- **Cost:** each start reads the history once.
