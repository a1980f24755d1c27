# A new trust file rejected a saved answer after nodes were reinstated

- **Found by:** A model tester of the registry
- **Symptom:** `vfq verify` exited with 4 after a rotation of the steward's key.
- **Cause:** `min_known_signatures` was estimated from the nodes that were revoked at that time.
- **Fix:** `network.vfq` records the fewest voters. For a file of an earlier release, the estimate also counts reinstated nodes.
- **Tests:** `scenario_saved_answer_of_a_single_voter_verifies_after_nodes_are_reinstated`
- **Cost:** Version 2 of that file, once the nodes have changed. If an earlier release shrank the registry to one voter, set
  `min_known_signatures = 1` to verify the answers of that time.
