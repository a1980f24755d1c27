# Nodes without their data volumes signed a second history

- **Found by:** A model's review of the code
- **Symptom:** In a test, three nodes that rebooted on empty directories served a new log.
- **Cause:** An absent log counted as nothing lost.
- **Fix:** A marker beside the key shows that the node had a log, so it reports the loss. A node whose key directory is read-only
  only warns, and is not protected.
- **Test:** `signs_no_second_history_after_a_reboot_without_the_data_volumes`
- **Cost:** A majority with empty disks needs `registry recover`, even if a minority has the log.
