# `steward recover` took damaged and restored copies as complete

- **Found by:** A model tester of the registry.
- **Symptom:** The command exited with 0 and lost a confirmed write if the steward's copy was damaged, old or missing, or if a
  coordinator's was restored or damaged in its last record. An interrupted `--accept-loss` never listed a lost revocation.
- **Cause:** The steward's damaged copy was read as none, and actions such as `retire` did not record their size in `network.vfq`. A
  coordinator's copy had no evidence of its own end. The report was printed after the network file, its source, had been replaced.
- **Fix:** Every command of the steward records its size, and an unreadable copy is refused. `copy.wal` holds its inode and creation
  time, and `copy.end` the position that it has reached. The report is stored and printed before the epoch starts.
- **Same mistake elsewhere:** The comparison with `network.vfq` was skipped if every copy was of an earlier epoch. A lost enrollment
  was only reported, also without `--accept-loss`.
- **Not fixed:** A pin or its removal that no copy holds cannot be restored. That now takes `--accept-loss`, whose report names pins.
- **Tests:** The `recovery_refuses_` tests, `killed_and_repeated_recovery_both_list_a_lost_revocation` and
  `copy_is_incomplete_after_damage_to_its_last_record_but_not_after_a_torn_write`.
- **Cost:** One write without a sync for each sync of a copy, and four more small files for each action of the steward.
