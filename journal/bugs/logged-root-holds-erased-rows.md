# After a lost log, an intact owner was told to restore a backup

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After `recover --accept-loss` from a copy that predated a deletion, an owner that had erased those rows stayed offline. Its status advised a
  backup, and only one that still held the deleted rows matched.
- **Cause:** The next root must be proved from the logged one, which commits to the erased values. The owner took that mismatch for damage.
- **Fix:** If the logged root has purged fewer rows than are erased, the status names that cause and the reset, and no retraction is rejected. The owner cannot
  continue by itself: the values are gone by design, and a root without a proof would let any owner replace its rows.
- **Test:** `owner_asks_for_a_reset_if_the_logged_root_holds_an_erased_row`.
- **Cost:** None. The reset still removes the owner from every pin.
