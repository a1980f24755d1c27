# `steward recover` failed, or lost the steward's actions

- **Found by:** A model tester of the operator's tools
- **Symptom:** `operator/epoch_lowered_max_rows`, `operator/epoch_lost_upgrade_auditor`, `operator/epoch_lost_retirement`, and a
  lost revocation after the steward restored a backup.
- **Cause:** Enrollments preceded the actions that they depend on, retirements were not compared, and only the backup's
  coordinators were asked.
- **Fix:** It restores upgrades, resets and retirements first, and asks the coordinators that the log names. A network error no
  longer counts as a lost checkpoint.
- **Test:** `lost_writes.rs`, and `recovers_with_a_backup_that_lacks_every_coordinator`
- **Cost:** One more download of the state.
