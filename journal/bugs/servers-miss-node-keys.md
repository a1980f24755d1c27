# Coordinators and certifiers never found nodes that had changed without them

- **Found by:** A model tester of the registry
- **Symptom:** Nothing was Certified after all node keys were replaced. After a power loss, the registry waited for a running
  coordinator that had missed added nodes.
- **Cause:** Each role learned node keys only from a checkpoint, or from the steward.
- **Fix:** [All clients of the registry poll for key sets](../following-the-registry.md) while they get no checkpoint.
- **Tests:** `scenario_every_role_follows_every_change`, `keeps_only_authentic_key_sets_that_follow_the_logged_one`
- **Cost:** During an outage, two connections a second from each client to each node.
