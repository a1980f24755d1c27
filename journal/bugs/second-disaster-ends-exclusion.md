# A second disaster ended the exclusion of an owner that lacked a lost root's rows

- **Found by:** A model tester of recovery
- **Symptom:** The log lost a root of 300 rows. The owner restored 100, loaded 250 others and was excluded. After a second disaster
  had lost that epoch, a verified answer counted 350 of 550 confirmed rows.
- **Cause:** A restoration states one root. It stated the larger, logged one, and dropped the pending comparison with the lost one.
- **Fix:** If the log still has the larger root, the recovery restores the lost one. Otherwise it restores the larger row count with
  the sentinel `RESET_REQUIRED_ROOT`, and reports that the owner needs a reset. A first version used the lost root's hash, so a
  reader of the log could not tell this entry from a real root.
- **Test:** `restores_the_exclusion_of_an_owner_whose_root_exceeds_a_lost_one`
- **Cost:** In the second case, an intact owner needs that reset too. Stating both roots would change a stored format.
- **Second case:** A model tester of the operator's tools lost a smaller root, of 150 rows, and an answer counted 300 of 350. The
  sentinel now applies to it too (`requires_a_reset_if_the_smaller_root_of_an_excluded_owner_is_lost`).
- **Open:** A model tester of the operator's tools met that cost with a `state.vfq` from before the owner's comparison
  (`known_issue_intact_owner_needs_no_reset_after_two_disasters`). A [coordinator's file](coordinator-restart-erases-lost-writes.md)
  now has the later state. Without one, the steward cannot tell this owner from the one above, and either real root lets some
  restored owner answer without confirmed rows.
