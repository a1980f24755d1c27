# A backup lost an assignment unnoticed, and a late one dropped keys

- **Found by:** a model reviewer of the known bugs.
- **Symptom:** Rows returned to their former source, and the keys of later loads stopped counting.
- **Cause:** No root covered `assign`, and it changed the loads against which later ones had been planned.
- **Fix:** An assignment is a rowless load. It is refused after a load that was compared with either source.
- **Tests:** `backup_that_lacks_only_an_assignment_is_detected`, `assignment_moves_the_rows_that_an_undo_has_restored`.
- **Cost:** `assign` takes a load number, and waits for a checkpoint.
