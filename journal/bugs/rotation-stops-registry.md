# Rotating a node's key while another node was down stopped the registry

- **Found by:** A model tester of the registry
- **Symptom:** The rotated node stopped, and the one that remained was no majority.
- **Cause:** The steward counted the replaced keys, but not the nodes that were up.
- **Fix:** It first requires a majority of nodes that keep their keys to serve the current checkpoint.
- **Test:** `rotates_no_node_key_while_the_other_nodes_are_no_majority`
- **Cost:** The refusal takes 10 s.
