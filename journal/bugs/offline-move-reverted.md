# A steward from an old backup undid an offline move of a node

- **Found by:** A model, which listed it as a known issue
- **Symptom:** The next network file had the node's old address, and `party join` put it back into the servers' configurations.
- **Cause:** A move with `--offline` and without a new key [leaves no trace in the log](steward-backup.md).
- **Fix:** A server refuses a file that moves a node with a lower sequence than that of its last join, unless a new key name shows
  a later move. The error tells the steward to repeat the move.
- **Test:** `servers_refuse_a_file_that_undoes_an_offline_move`
- **Cost:** The steward still writes that file, and a server that has not joined since the move accepts it
  (`known_issue_does_not_revert_an_offline_move_of_a_node`). In that test only the overwritten file ever held the move, so no
  steward could notice it. Signing a key set for the move was rejected: a second offline change would then close the epoch.
