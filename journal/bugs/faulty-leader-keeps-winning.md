# A leader with a bad sector stopped the network

- **Found by:** A model tester of the registry
- **Symptom:** `registry/bad_sector_on_leader_stops_network`: 129 elections in 80 s.
- **Cause:** The node reloaded its disk after 500 ms, won the election with the shortest timeout, and failed again.
- **Fix:** For a minute after a storage error, a node campaigns only after every other node has had its turn.
- **Test:** `leader_whose_disk_has_failed_leaves_the_next_term_to_another_node`
- **Cost:** If only that node can win, an election takes 1 s longer with five nodes.
