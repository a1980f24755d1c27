# Nodes served blocks of another history

- **Found by:** A model tester of the registry, and one of the operator's tools
- **Symptom:** `registry/uncommitted_blocks_served_as_history` and `operator/archive_links_abandoned_history`.
- **Cause:** A valid checksum counted as membership in the log, an absent `missing.ranges` as an empty one, and a cold file was
  linked by its size.
- **Fix:** An absent list confirms nothing. HTTP reads, the scrubber and `registry archive` check blocks against the tree, and
  local blocks that differ are fetched again. The first attempt left a single node unable to rebuild lost offsets; it now derives
  them from unconfirmed entries. Blocks from peers are checked by the scrubber and when served over HTTP, not on receipt.
- **Test:** `confirms_no_block_after_the_list_of_missing_blocks_is_lost`,
  `replaces_blocks_with_valid_checksums_that_contradict_the_tree`, `links_no_cold_file_of_another_history`
- **Cost:** The scrubber reads the log twice and hashes it. A new node needs its tiles before it can link cold files.
