# Coordinators could not reach the registry in a new epoch

- **Found by:** A model tester of the operator's tools
- **Symptom:** After one node's rotation and the loss of the other two, no query succeeded
  (`operator/epoch_coordinator_stale_keys`).
- **Cause:** A coordinator restarts within its process, and forgot the node keys that it had learned from the log.
- **Fix:** It carries the new epoch's key set into the restart.
- **Test:** `coordinators_follow_an_epoch_although_no_configured_node_key_is_left`
- **Cost:** None.
