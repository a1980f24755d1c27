# Restored rows belonged to no source after a reset

- **Found by:** a model tester of owners.
- **Symptom:** Twenty rows that an undo had restored counted twice after a complete export, and no load could remove them.
- **Cause:** Their source was that of their originals, which the reset had dropped. Likewise, originals and copies were both live if the
  undone deletion was lost.
- **Fix:** The copies of lost rows are lost with them, and an undo retracts any original that is still live. A damaged undo is rebuilt from
  the originals.
- **Tests:** `reset_gives_up_the_copies_of_lost_rows`, `restored_rows_count_once_if_the_undone_deletion_is_lost`,
  `reset_copies_the_rows_of_a_damaged_undo_again`.
- **Cost:** None measured.
