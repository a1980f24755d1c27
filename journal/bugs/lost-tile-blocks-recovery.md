# A node with a short log waited forever for a lost tile

- **Found by:** A model developer of the registry
- **Symptom:** If no disk had one old tile, the node never left recovery.
- **Cause:** Its peer needed that tile to show that the short log is a prefix of its own.
- **Fix:** Without the tile, the peer relies on Raft, which replaces no committed entry unless a disaster recovery lies between
  the two logs.
- **Test:** `node_with_a_short_log_rejoins_although_no_node_has_the_tiles`
- **Cost:** If a majority has been rolled back unnoticed and also lacks that tile, the node adopts their log instead of halting.
  After a disaster recovery, it still needs the tile or an empty directory.
