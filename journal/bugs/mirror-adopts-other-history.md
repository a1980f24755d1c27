# A coordinator could adopt a log that had lost its checkpoint

- **Found by:** A model that read the coordinator. It was not reproduced on a running network.
- **Symptom:** In a unit test, the mirror moved to another history of the same epoch, which can lack a revocation.
- **Cause:** Only a snapshot ahead of the mirror was checked for consistency. A feed that began with an earlier one advanced the
  mirror with its next entries. A node sends such a snapshot after an invalid feed, or while it lacks a block of offsets.
- **Fix:** Entries advance the mirror only if their log has the mirror's root at the mirror's size.
- **Test:** `feed_from_an_earlier_snapshot_advances_the_mirror_only_within_its_history`
- **Cost:** One more root computation for each checkpoint.
