# A restored owner could not prove the versions that its backup lacked

- **Found by:** A model tester of the owner.
- **Symptom:** After a restore, saving an answer of the last 24 hours failed if the owner had loaded rows since that answer.
- **Cause:** A proof needs the segment sizes of its version. Merges erase them from later roots, and a request held only the number.
- **Fix:** The analyst holds the signed root. After `UnknownVersion`, a request for a full proof is repeated once with that root
  behind its scans, which coordinators relay unchanged. The owner checks its own signature, so that an analyst cannot choose a prefix
  of the rows. It also checks the row hash, so that a root from before a reset causes no sealing in vain.
- **Tests:** `superseded_version_stays_provable_after_a_restore_of_rows`, `full_proof_sends_the_root_to_each_owner_that_has_lost_its_version`.
- **Cost:** One more request for such an owner. An owner of `b899c76` refuses it as invalid. A root that a replaced key has signed is
  not accepted, so a rotation and a restore within the same 24 hours still lose versions.
