# Committing a wide load exceeded the owner's memory at every start

- **Found by:** A model tester of the owner (`owner/commit_memory_grows_with_attributes`).
- **Symptom:** 4 million rows with 15 categories took over 4 GiB.
- **Cause:** Sealing held 72 bytes for each row and column group at once.
- **Fix:** It holds at most 300 MB of those, and reads further groups in further passes. The segments are identical.
- **Test:** `memory_does_not_grow_with_the_column_groups`.
- **Cost:** The later groups are decoded twice. The sealed segment itself is still in memory whole.
