# A repair changed a load's identity, or was impossible

- **Found by:** a model tester of owners.
- **Symptom:** Repairing a load of an earlier release dropped all later keys of its source, and one with `--id-column` was refused. After a
  lost sector, a file that had been loaded, undone and loaded again was always "already loaded".
- **Cause:** A repetition was stored as a new load of this release, and was taken for any later load of the same file.
- **Fix:** A repair takes the damaged record's identity. A load of an earlier release is stored as that release stored it. A later load is
  no duplicate if the gap can hide an undo.
- **Tests:** `repaired_load_of_an_earlier_release_keeps_the_later_keys`,
  `repair_with_other_bytes_keeps_the_identity_that_later_loads_refer_to`, `file_that_was_loaded_again_is_repeated_if_its_undo_is_lost_too`.
- **Cost:** Skipped repeats are found by value or at the start of the file. Otherwise the repetition is discarded, and a backup is needed.
