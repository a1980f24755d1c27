# A recovery let an unconfirmed revocation replace a confirmed rotation

- **Found by:** A model tester of the registry
- **Symptom:** A revocation reached one node, and the steward then rotated the owner's key instead. After the loss of the other
  nodes and `steward recover`, counts lacked that owner, with exit code 0. The report did not mention it.
- **Cause:** In [the merge of enrollments](unconfirmed-enrollment-wins.md), a revocation always won at an equal sequence.
- **Fix:** In a recovery, a rotation from the steward's file or a coordinator replaces the surviving log's revocation of another
  key, in the same epoch. The revoked key stays invalid. Every other conflicting revocation still wins, and the report lists the
  enrollment as lost, with the remedy.
- **Test:** `confirmed_rotation_replaces_an_unconfirmed_revocation`, `reports_an_update_that_a_revocation_of_the_same_key_replaces`
- **Cost:** If a steward confirms a revocation on a shortened log and then recovers with another copy of its directory, a lost
  rotation replaces that revocation too. The report lists each replaced revocation.
