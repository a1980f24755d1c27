# Saved answers failed after an offline replacement and a recovery

- **Found by:** A model tester of the registry
- **Symptom:** `vfq verify` exited with 4, "key set 0 is not valid", although the coordinators held the lost history.
- **Cause:** The recovery [removed the ends](replacement-hides-lost-writes.md) that the coordinators' states exceed before it
  had learned the end of this set from the shortened log.
- **Fix:** It does so again afterwards.
- **Test:** `verifies_a_lost_checkpoint_after_the_offline_replacement_of_a_node`
- **Cost:** None.
