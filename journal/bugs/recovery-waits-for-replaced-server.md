# After a power loss, the registry waited for a replaced coordinator key or a removed node

- **Found by:** A model tester of the registry, and the test of every role for the removed node
- **Symptom:** The registry did not resume although every server ran.
- **Cause:** Only the next entry stored the commit index, and a node waited for the servers of its applied state, which on an
  empty disk is the genesis.
- **Fix:** A node waits for the coordinators of the log that it adopts, under their applied or their last key. It stores the
  commit of a key set at once.
- **Tests:** `scenario_every_role_follows_every_change`, `waits_for_either_key_of_each_coordinator_of_the_adopted_log`
- **Cost:** One sync for each key set.
