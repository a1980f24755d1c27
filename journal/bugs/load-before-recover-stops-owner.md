# A load before `steward recover` stops the owner until a reset

- **Found by:** A model tester of [the fix](epoch-restored-owner-hides-lost-rows.md) that caused it
- **Symptom:** After `registry recover --missing`, a coordinator that never saw the lost writes confirms a load. `steward recover`
  then restores the lost root, and the owner reports diverged or missing rows. No answer was wrong.
- **Cause:** If the log had lost a reset, the owner has adopted the lower `reset_count`, so its file looks like a backup from before
  that reset. If it was restored from a backup, the new rows are at the indexes of the lost ones.
- **Fix:** The `rows` file stores the epoch with the count, which falls only in a later epoch. By then the steward has restored the
  reset or abandoned it. Never lowering it was rejected, because a reset that stays lost would let a backup pass the next one.
- **Test:** `load_before_a_restored_reset_does_not_stop_the_owner`, `reset_that_an_epoch_has_abandoned_lets_no_backup_pass_the_next_one`
- **Cost:** An unreleased record of `rows` changed. If a reset stays lost, a backup from between it and the new epoch passes the next
  reset. Before, that period ended when the owner saw the shortened log.
- **Open:** A restored owner still needs the reset (`known_issue_load_before_the_restoration_does_not_stop_a_restored_owner`). Two
  confirmed roots then have different rows at the same indexes, so no row log extends both. Such a load can only be prevented, which
  [restarted coordinators now do](coordinator-restart-erases-lost-writes.md). One that has no copy of a lost write cannot.
