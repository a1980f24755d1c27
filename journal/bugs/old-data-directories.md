# Nodes that all rebooted on old data signed a fork

- **Found by:** A model's review of the documents
- **Symptom:** Confirmed writes and revocations were lost, and only clients noticed.
- **Cause:** After a reboot, nothing showed that a disk was old.
- **Fix:** Each second, a node writes its last committed entry into the marker beside its key. If a majority's markers are ahead of
  every log, the nodes wait for the operator.
- **Test:** `nodes_that_all_reboot_on_old_data_directories_sign_no_fork`
- **Cost:** One small write a second, without a sync.
- **Open:** If the markers are restored too, every node is in the state that a power loss at the time of the backup would have
  left, from which it must resume (`known_issue_nodes_that_all_reboot_on_old_disks_sign_no_fork`). Only a party outside the
  registry can tell the two apart.
