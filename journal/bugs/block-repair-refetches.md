# Repairing a truncated file fetched its blocks 40 times

- **Found by:** A model tester of the registry
- **Symptom:** `registry/block_repair_refetches_log`.
- **Cause:** A request started at the highest damaged block, so each response repaired one block.
- **Fix:** A request covers one run of damaged blocks from its start. Repairing 8 MB now transfers 8 MB.
- **Test:** `fetches_each_block_of_a_truncated_file_in_a_run`
- **Cost:** None.
