# `vfq owner discard` removed a confirmed load

- **Found by:** A model tester of the recovery fixes (`backup_load_removed --cascade` and `--discard`).
- **Symptom:** A backup held a load without its confirmation. Discarding a wrong replacement before it also removed that load, whose
  file need not be kept, so the owner stayed at 180 of 380 rows. Passing its `FIRST_ROW` by mistake had the same effect.
- **Cause:** The command took every unconfirmed load up to the missing rows, including those that may be confirmed.
- **Fix:** Such a load is removed only if `FIRST_ROW` names it, which now also works after the missing rows. The owner cannot tell
  whether a named load is committed, so the command prints how to undo the discard. That needs no copy, because a discard only
  appends to `rows`. The owner logs the same length when a mismatch discards a load.
- **Tests:** `discard_keeps_a_later_load_that_may_be_committed`, `truncation_to_the_printed_length_undoes_a_discard`.
- **Cost:** Each wrong load of a backup takes its own command. The control response to a discard has one more field.
