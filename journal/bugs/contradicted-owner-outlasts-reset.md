# An analyst excluded a contradicted owner even after its reset

- **Found by:** A model tester of the clients, by reading.
- **Symptom:** An owner in `SESSION_FILE.contradicted/` stayed `cross_check_failed` for that analyst for good, although a reset ends a suspension.
- **Cause:** The record was only the owner's identifier.
- **Fix:** The file holds the owner's `reset_count`, and a later count ends the exclusion. An empty file of an earlier release gets the count at its next query,
  since the lie may have followed the last reset.
- **Tests:** `test_reset_ends_the_exclusion_of_a_contradicted_owner`.
- **Cost:** None. Earlier releases ignore the file's content.
