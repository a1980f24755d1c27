# A lost rotation of a node made `steward recover` fail for good

- **Found by:** A model tester of the registry
- **Symptom:** It exited with 5, "key set 0 is not valid", once the restored log had passed the index of the lost rotation.
- **Cause:** The steward applied an end index of the abandoned history to the surviving log.
- **Fix:** [The rule for the coordinators' states](replacement-hides-lost-writes.md) also applies to the registry's state.
- **Test:** `recovers_after_the_loss_of_a_rotation`
- **Cost:** The command still refuses such a log if the lost rotations replaced a majority of its keys.
