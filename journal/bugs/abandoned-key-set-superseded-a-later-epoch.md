# The key set of an abandoned history superseded that of a later epoch

- **Found by:** A model tester of the registry
- **Symptom:** A coordinator that had missed `recover --accept-loss` returned after a power loss. Two nodes halted as removed, and the
  third waited for nodes that only the abandoned history had.
- **Cause:** Recovering nodes adopted the key set of any reported copy. The order of key sets ignored the epoch, and a restored steward
  starts an epoch with a lower sequence than the lost changes had.
- **Fix:** A set of an earlier epoch supersedes another only with a later signer. That also covers peers' messages and the steward.
  From a coordinator, a node adopts only a set with a later signer, since the node may have missed the epoch too.
  Ordering all sets by epoch was rejected on reading the code: one node with an interrupted epoch would undo a later offline rotation.
- **Tests:** `restarted_nodes_ignore_the_key_set_of_an_abandoned_history`,
  `key_set_of_an_earlier_epoch_supersedes_only_with_a_later_signer`
- **Cost:** A node that held the abandoned set itself then [blocked the next recovery](abandoned-key-set-rejects-epoch.md).
