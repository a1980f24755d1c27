# A new epoch lost suspensions, views, attributes and repeated resets

- **Found by:** A model tester of the operator's tools, and a model's review of the code
- **Symptom:** A convicted owner was included again, views vanished or returned, and a new attribute could take a lost identifier.
- **Cause:** `steward recover` only listed these, and logged at most one reset.
- **Fix:** It plans all writes on a copy of the state, from the last state that a coordinator holds. `RestoreAttribute` and
  `RestoreOwner` log what only owners and fraud proofs could log before.
- **Test:** `lost_writes.rs` loses twelve kinds of write alone, in seeded pairs and all at once.
- **Cost:** The steward can now log a suspension without a proof. Before format version 3, suspensions and attributes are still
  only listed.
- **Later:** Without a coordinator, the command uses [the state that the steward has saved](epoch-without-coordinators.md).
