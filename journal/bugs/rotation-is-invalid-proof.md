# A key rotation briefly lists the owner as `invalid_proof`

- **Found by:** A model tester of the core, in a recorded history
- **Symptom:** For up to 2 s after `vfq steward rotate`, answers exclude that owner as `invalid_proof`, and then as `offline`.
- **Cause:** The owner still runs with its old key, and coordinators close that connection at their next check. The leader refuses
  the results that it signs meanwhile.
- **Not changed:** The reason is true, since a replaced key has signed those results, and the owner is excluded until it restarts in
  any case. The tester found no promise that it breaks.
