# An old state.vfq blocked `steward recover` if an old block was damaged

- **Found by:** A model tester of recovery. It is a regression of [an earlier fix](epoch-without-coordinators.md)
- **Symptom:** With a zeroed sector in the survivor's first tile and entries, each attempt exited with 5, and the registry stayed closed.
- **Cause:** `recover`, `retire` and `upgrade` required a consistency proof from the saved checkpoint, however old.
- **Fix:** Without that proof, they continue if the log has the saved catalog and resets. A recovery still restores the saved owner
  records, which is right whether or not the log has the checkpoint. Otherwise the error names the file and says to move it.
- **Test:** `recovers_although_the_block_of_the_saved_checkpoint_is_damaged`
- **Cost:** In that case, each owner that has loaded rows since the saved state publishes one more root. It no longer awaits the
  receipt of its logged root first, which the test showed can need the damaged block too.
