# A reset publishes a removed file from a short backup (open)

- **Found by:** A model tester of the operator's tools
- **Symptom:** A backup held a file that was taken back later. Once the owner had published more rows than the backup has, the
  restored owner reported only missing rows. No reload matched, and the reset that the manual names last counted 350 rows instead
  of 300.
- **Cause:** The log has no hash of a prefix of the rows, so the owner cannot tell such a copy from one that the reset left
  intact.
- **Attempt:** Refusing every shorter copy from before a reset. It also refuses right backups, and failed
  `random_operations_keep_the_rows_and_first_rows_of_a_model`. Undone.
- **Rejected:** Demanding a second reset. That adds a step, after which the operator still has to decide.
- **Changed:** The mismatch error, the manual and the runbook name the case.
- **Test:** `known_issue_short_backup_from_before_a_reset_does_not_publish_removed_rows`
