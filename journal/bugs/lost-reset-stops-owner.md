# A lost reset that had removed rows stops its owner

- **Found by:** A model tester of the fix for saved resets, of which it is a regression.
- **Symptom:** The owner's files were compared with the root from before the reset, and were discarded. The report said to load them
  before repeating the reset, after which an answer counted 100 of 350 rows.
- **Cause:** `state.vfq` lacks the root that followed the reset, so the recovery keeps the earlier root.
- **Fix:** The report and the runbook now say to repeat such a reset first. The rule stays, since voiding a surviving root gave a wrong
  answer. Coordinators [now keep that root through a restart](coordinator-restart-erases-lost-writes.md).
- **Open:** If their files are lost too, the steward has the same inputs as in `saved_reset_does_not_void_a_surviving_root`, which
  needs the opposite decision. `owner reset` cannot wait for the next root, because the owner is stopped. Letting the owner decide
  needs a new admission rule, and so a new format version, which was not built.
- **Test:** `restarted_coordinators_restore_a_reset_that_removed_rows`, and for the rest
  `known_issue_owner_loads_rows_after_the_loss_of_a_reset_that_removed_some`.
