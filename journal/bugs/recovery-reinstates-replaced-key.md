# `recover` reinstated a node key that the log had replaced

- **Found by:** A model tester of the latest fixes
- **Symptom:** A steward from a backup that lacked the rotation of one node ran `rotate --offline` twice for others, without coordinators.
  `recover` then succeeded, and the first node's replaced key voted and signed again.
- **Cause:** The pending key set had a higher sequence than the logged one, so the new epoch took all of its keys.
- **Fix:** A node whose key the selected history has replaced gets its logged key, or is omitted if the log has removed it. This does not apply
  after an offline rotation of the steward's key, which must undo the changes of a stolen key.
- **Tests:** `recovery_keeps_the_logged_replacement_that_a_steward_from_a_backup_lacks`
- **Cost:** One pass over the replaced keys for each node whose key differs from the logged one.
- **Still open:** Such a steward undoes its own offline replacement if the log has a key for that node that the backup lacks, or if its next command is
  `rotate-key --recovery-key`. See `known_issue_command_keeps_the_offline_replacement_of_a_rotated_node`.
