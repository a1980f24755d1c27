# After a node's replacement, `steward recover` restored nothing

- **Found by:** A model tester of the registry
- **Symptom:** The report said that no coordinator had answered. A reset and a retirement stayed lost.
- **Cause:** The replacement ended the key set at an index of the shortened log, so the coordinators' longer history failed
  verification and was dropped silently.
- **Fix:** A recovery accepts a state beyond the end of its key set if a majority of those keys is still current, and removes that
  end. It reports the states that it ignores for their end. The runbook starts the epoch first.
- **Test:** `restores_lost_writes_after_the_replacement_of_a_node`
- **Cost:** If no coordinator holds the lost history, the end stays, and saved answers beyond it are rejected
  (`known_issue_accepts_lost_checkpoints_after_an_early_node_replacement`).
- **Failed attempt:** Removing the end of the previous key set at each recovery passes that test, and fails
  `keeps_the_end_index_of_a_key_set_that_was_replaced_before_the_epoch`: it [makes replaced keys valid again](epoch-revalidates-keys.md).
  In both tests the steward sees one replacement and no lost checkpoint, and the log does not show whether `registry recover` came
  before that replacement. A fix needs the nodes to log a forced recovery. The runbook says how to verify such an answer.
