# A recovery let an unconfirmed enrollment replace a confirmed one

- **Found by:** A model tester of the registry
- **Symptom:** The surviving node held an unconfirmed enrollment with the identifier of a lost owner. After `steward recover`, that
  owner was not enrolled, its key was refused, and its row count excluded the other. An unconfirmed rotation undid a confirmed one.
- **Cause:** The log's statement won at an equal sequence, even under another name, and owners were matched by identifier only.
- **Fix:** The steward's file comes first, then the coordinators' states, then the log. The confirmed statement is logged again
  with a later sequence. A revoked placeholder first frees the other party's key, which another identifier may need. The log still
  wins with a revocation, in a later epoch, for an owner that has a root, and where a member would change to or from a coordinator.
  The report lists each party that has lost its identifier, and its key can be enrolled again.
- **Test:** `confirmed_enrollments_and_rotations_replace_unconfirmed_ones`,
  `restores_an_owner_whose_identifier_the_log_has_given_to_another`
- **Cost:** A party that was enrolled twice leaves a revoked entry named `unconfirmed ROLE ID`.
