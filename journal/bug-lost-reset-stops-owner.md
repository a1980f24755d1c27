# A lost reset that had removed rows stops its owner

- **Found by:** A model tester of the fix for saved resets, of which it is a regression.
- **Symptom:** The owner's files were compared with the root from before the reset, and were discarded. The report said to load them
  before repeating the reset, after which an answer counted 100 of 350 rows.
- **Cause:** `state.vfq` lacks the root that followed the reset, so the recovery keeps the earlier root.
- **Fix:** The report and the runbook now say to repeat such a reset first. The rule stays, since voiding a surviving root gave a wrong
  answer. Not tried: saving the state again after the owner's next root.
- **Test:** `known_issue_owner_loads_rows_after_the_loss_of_a_reset_that_removed_some`.
