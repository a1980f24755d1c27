# A wrong uncommitted load blocked every reload

- **Found by:** A model tester of recovery (`released_reload`).
- **Symptom:** Under `d04b6dd`, an owner that lacked three files reloaded the second first. After the upgrade, every attempt in the
  right order exited with 2, at 150 of 380 rows. A backup's load that was never published had the same effect.
- **Cause:** [An earlier fix](mismatch-discards-load-of-backup.md) keeps an unconfirmed load that is not marked as a replacement,
  because it may be the only copy of committed rows. A right load before wrong files, and a wrong load before right files, both give
  only a mismatch, so the owner cannot tell them apart.
- **Fix:** Once its file is loaded again, such a load is not the only copy, so the owner durably marks it as a replacement. For a load
  without a file, the operator decides with `vfq owner discard FIRST_ROW`. That also ends a reload that stops short of the logged
  count, in which no mismatch ever occurs.
- **Tests:** `reload_replaces_a_wrong_load_that_is_not_marked_as_a_replacement`,
  `reload_succeeds_after_the_discard_of_a_load_that_was_never_published`,
  `reset_keeps_the_unconfirmed_load_of_a_backup_whose_file_was_reloaded`, `discard_removes_only_uncommitted_loads_before_missing_rows`.
- **Cost:** A command. The mark is a second record of an existing type. A reused `--load-id` also sets it, even if the file is then
  refused for its other rows. After a mismatch, that load must then come from the backup again
  ([fixed later](refused-load-id-discards-confirmed-load.md)).
