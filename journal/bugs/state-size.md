# A state above 64 MiB locked everybody out

- **Found by:** A model tester of the registry
- **Symptom:** `registry/state_above_64_mib_locks_out_steward`.
- **Cause:** Nothing bounded the state, which must fit one frame.
- **Fix:** A frame can have 256 MiB, and the leader refuses each kind of growth above its own limit. The log's rules are
  unchanged.
- **Test:** `full_state_refuses_announcements_but_is_served_and_admits_roots_and_revocations`
- **Cost:** The leader measures the state for each batch with such a write. A server can make a link buffer 256 MiB.
