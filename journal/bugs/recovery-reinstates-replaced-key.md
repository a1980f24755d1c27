# `recover` reinstated a node key that the log had replaced

- **Found by:** A model tester of the latest fixes
- **Symptom:** A steward from a backup that lacked the rotation of one node ran `rotate --offline` twice for others, without coordinators.
  `recover` then succeeded, and the first node's replaced key voted and signed again. If the steward instead replaced the rotated node
  itself, its next command undid that.
- **Cause:** The pending key set had a higher sequence than the logged one, so the new epoch took all of its keys. In the second case the logged set won,
  and the backup did not know its key as replaced.
- **Fix:** A node whose key the selected history has replaced gets its logged key, or is omitted if the log has removed it. This does not apply
  after an offline rotation of the steward's key, which must undo the changes of a stolen key. A pending replacement is repeated if the log has never had its new key.
- **Tests:** `recovery_keeps_the_logged_replacement_that_a_steward_from_a_backup_lacks`,
  `command_keeps_the_offline_replacement_of_a_node_whose_rotation_the_backup_lacks`
- **Cost:** One pass over the replaced keys for each node whose key differs from the logged one.
- **Still open:** `rotate-key --recovery-key` applies neither rule. See `known_issue_recovery_key_keeps_the_offline_replacement_of_a_node`.
