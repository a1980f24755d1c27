# After a lost reset with an empty root, a backup published the rows that were taken back

- **Found by:** A model tester of [the previous fix](epoch-restored-owner-hides-lost-rows.md)
- **Symptom:** An owner took back all 100 rows. A disaster lost the reset, the empty root and the owner's disk. After its restore, a
  Verified answer counted 107 instead of 7.
- **Cause:** A restoration did not tell an empty root from no root, after which an owner may publish any rows.
- **Fix:** Without a root, its `row_log_root` is zero. An empty root is restored like any other.
- **Test:** `backup_from_before_a_lost_reset_does_not_publish_removed_rows` failed before, in its case with 0 rows.
- **Second case:** The next tester lost only the empty root, and the steward then submitted no restoration. Its plan now applies the
  same rule (`restores_an_empty_root_after_a_reset_that_the_log_has_kept`).
- **Cost:** None.
