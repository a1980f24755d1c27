# Servers refused a real move of a node after the steward had restored a backup

- **Found by:** A model tester of the registry
- **Symptom:** A node rotated its key twice, and a steward from an earlier backup moved it offline. `party join` refused the file
  as one that undoes a move, and the remedy in the message changed nothing.
- **Cause:** The check against a reverted offline move compares a node's sequence. That counted key rotations too, and it restarts
  with a backup because the log does not hold it.
- **Fix:** Only a move raises the sequence, and it raises it to the Unix time in seconds, like the revision of the network file.
  The key set's sequence would not suffice, because an offline move does not raise it.
- **Test:** `servers_accept_an_offline_move_after_a_backup_that_lacks_rotations`
- **Cost:** None
