# Cold storage could block the consensus thread

- **Found by:** A model's review of the journal
- **Symptom:** A node with an old log made its peer read a cold tile on that thread. So did a request for a cold tile, and the
  rebuilding of a block.
- **Cause:** Any read of the archive followed the links.
- **Fix:** The archive refuses cold blocks unless the caller asks for them, which only blocking tasks do. A write still compares a
  linked block, which only a replay of archived entries causes.
- **Tests:** `cold_storage_bounds_every_stream_and_is_needed_only_for_old_entries_and_proofs`,
  `scenario_wiped_node_is_neither_ready_nor_counted_without_the_history`
- **Cost:** A returning log from before the local tiles is no longer compared. The scrubber replaces any block of another history.
