# Many rotations of the steward's key disconnected the nodes for good

- **Found by:** A model tester of the registry
- **Symptom:** After 45 rotations with 15 recovery keys, restarted nodes never connected.
- **Cause:** A key set holds every rotation, and a node's first frame had a limit of 64 KiB.
- **Fix:** That frame has the limit of a write, and the steward refuses a chain above 256 KiB. Each thread remembers the last
  chain that it has verified, since every checkpoint repeats it.
- **Tests:** `scenario_nodes_reconnect_after_many_steward_rotations`, `refuses_a_rotation_that_makes_the_chain_too_long`
- **Cost:** At most 170 such rotations, or about 800 with two of three keys. Dropping old rotations would invalidate enrollments
  and old trust files.
