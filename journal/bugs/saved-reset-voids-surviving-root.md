# A reset from state.vfq voided a surviving root

- **Found by:** A model tester of recovery. It is a regression of [an earlier fix](epoch-without-coordinators.md)
- **Symptom:** A disaster lost a reset and the next root. The owner was restored from a backup, and an answer with full coverage counted
  100 rows, although both histories ended with 300.
- **Cause:** `owner reset` saves the state before the next root. The recovery restored that reset without a row count.
- **Fix:** If only `state.vfq` holds a reset without a later root, and the log has confirmed rows, the report lists the reset as lost.
- **Test:** `saved_reset_does_not_void_a_surviving_root`. `restores_a_reset_that_no_coordinator_remembers` asserted the faulty
  behavior, and now uses an owner without rows.
- **Cost:** The steward repeats such a reset. Until then, an owner that holds the surviving root's rows still answers with them.
