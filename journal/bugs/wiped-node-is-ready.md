# A wiped node was ready before it had the history

- **Found by:** A model's review of the journal
- **Symptom:** An operator who replaced nodes one by one, and waited for `vfq ready`, could lose old entries.
- **Cause:** Readiness ignored missing blocks. The steward counted a node whose peers were silent or had the blocks in cold
  storage, and checked no history before a rotation.
- **Fix:** A node is ready once every peer has said that it lacks each missing block too, and no coordinator has supplied one for
  5 s. The steward counts a node only if no other node that answers holds a block which it lacks. The node still votes early.
- **Tests:** `node_lacks_history_until_it_has_every_block_that_a_peer_may_hold`,
  `scenario_wiped_node_is_neither_ready_nor_counted_without_the_history`
- **Cost:** A node of a log with lost entries is ready 5 s later, and only while all peers have answered.
