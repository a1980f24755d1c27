# A mismatch discarded a committed load, and the documented undo failed

- **Found by:** A model tester of the recovery fixes
- **Symptom:** After a mismatch had discarded loads, truncating `rows` to the logged `previous_file_length` discarded them again.
- **Cause:** That length restores the mismatch too, so no truncation can undo such a discard. It mattered where the discard took
  too much: if no replacement explained the mismatch, the owner discarded every unconfirmed load of a backup, although only the
  last one is then known to be uncommitted.
- **Fix:** The owner discards only from the last load that the logged rows reach. Any other load that a mismatch discards has just
  been read from its file. The manual promises the undo only for `vfq owner discard`.
- **Test:** `mismatch_of_the_last_load_of_a_backup_keeps_the_unconfirmed_load_before_it`
- **Cost:** If an earlier load of the backup is wrong too, it takes `vfq owner discard`.
