# A steward from an old backup could not work, or undid changes

- **Found by:** A model tester of the registry
- **Symptom:** With a backup from before an epoch, commands timed out while a new node led, and `rotate --offline` signed a key set
  that the nodes ignored. With one from before a node moved, the next command published the old address.
- **Cause:** The steward took node keys and addresses only from its own file, and the log held no trace of an address.
- **Fix:** It learns the key set from any node, or offline from the coordinators. A move changes the node's key name, so the
  steward refuses a file with the old address. `party join` refuses a file that undoes a key set.
- **Test:** `steward_backups.rs`
- **Cost:** A move logs a key set. One made with `--offline` and without a new key still leaves no trace. `rotate --offline` waits up
  to 20 s for silent coordinators.
