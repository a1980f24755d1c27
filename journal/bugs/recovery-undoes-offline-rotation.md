# `recover` undid an offline replacement of nodes

- **Found by:** A model tester of the latest fixes
- **Symptom:** After an interrupted `recover` and a `rotate --offline` without coordinators, `recover` installed the replaced keys again.
- **Cause:** The interrupted command had sent a key set that it had not stored. The rotation reused its sequence, and the logged set won.
- **Fix:** Offline commands continue from the stored key set of an interrupted recovery. A steward from a backup lacks that, so whenever it adopts a
  set with a key that its network file has replaced, it signs the replacement again.
- **Tests:** `offline_replacement_follows_recoveries_that_are_killed_at_each_step`, `recovery_keeps_the_offline_replacement_of_a_steward_from_a_backup`
- **Cost:** With a steward from a backup, new nodes can halt, and then need a second `join`.
