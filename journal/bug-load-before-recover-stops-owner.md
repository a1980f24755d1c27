# A load before `steward recover` stops the owner until a reset

- **Found by:** A model tester of [the fix](bug-epoch-restored-owner-hides-lost-rows.md) that caused it
- **Symptom:** After `registry recover --missing`, a coordinator that never saw the lost writes confirms a load. `steward recover`
  then restores the lost root, and the owner reports diverged or missing rows. No answer was wrong.
- **Cause:** If the log had lost a reset, the owner has adopted the lower `reset_count`, so its file looks like a backup from before
  that reset. If it was restored from a backup, the new rows are at the indexes of the lost ones.
- **Open:** Two designs were considered, and neither was written. If the owner never lowered its count, a reset that stays lost would
  let a backup pass the next one. Without the lost row log root, new rows would again hide lost ones. Both trade a refusal for a
  wrong answer, and so would undoing the fix.
- **Test:** `known_issue_load_before_a_restored_reset_does_not_stop_the_owner`, which also checks that a reset keeps the rows.
