# After an epoch, a restored owner hid lost rows

- **Found by:** A model tester of the operator's tools
- **Symptom:** One disaster took two nodes and an owner's disk. With a backup of 100 of its 300 confirmed rows, the owner was ready.
  After two new files, a Verified answer counted 340 of 540 confirmed rows (`epoch_restored_owner_hides_lost_rows`).
- **Cause:** The owner compared its rows only with the surviving root. `RestoreOwner` stated only a row count, so any rows ended
  the exclusion. After a lost reset, a backup could likewise publish rows that were taken back.
- **Fix:** `RestoreOwner` also states the row log root and each attribute's first row, and the record keeps them. The owner
  compares with those, so the usual recovery applies, also across a lost announcement or without a surviving root.
- **Test:** `restored_owner_accepts_only_the_rows_of_a_lost_root`, `backup_from_before_a_lost_reset_does_not_publish_removed_rows`
- **Cost:** That write and the state `Incomplete` changed within the unreleased format version 3. Only the owner makes the
  comparison: the registry still requires just the row count.
