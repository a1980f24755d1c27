# A directory that gained a part was appended again

- **Found by:** A model reviewer of outside contracts.
- **Symptom:** A repeated `--mode append`, or `watch` during a paused copy, stored the earlier parts twice. The guard on equal rows is
  silent below 25%.
- **Cause:** A load had one identifier for all its files.
- **Fix:** The owner records a keyed hash of each file, and the command loads only the files that no load holds. [The
  design](../input-identities.md) has the reasons.
- **Tests:** `each_part_of_a_growing_directory_is_stored_once`, `recovery_skips_the_parts_that_the_original_load_has_skipped`,
  `parts_of_a_load_outlive_a_rewrite_and_do_not_affect_a_legacy_recovery`.
- **Follow-up:** A model tester of the fix found that `watch`, after an undo, loaded 200 of a corrected export's 1,200 rows, because it skipped
  each file of the undone load. It now loads such an export whole or refuses it: `watcher_never_loads_an_export_without_its_undone_parts`.
- **Cost:** 32 bytes for each file, on disk and in memory. A directory with both stored and new files is read twice. A dry run of 2,000
  files took 0.19 s instead of 0.18 s (medians of 11, test profile, 32 shared cores).
