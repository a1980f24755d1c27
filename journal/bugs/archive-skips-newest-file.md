# `registry archive` did not link the newest file for a wiped node

- **Found by:** A model tester of the latest fixes
- **Symptom:** After the loss of every disk, `--keep 1` exited with 0, but the node lacked a file that cold storage had, and monitors
  got status 503. After an abandoned epoch, the cold copy of a kept file could be of the old history, without an error.
- **Cause:** A file counted as kept although the node lacked it, and the test supplied that file itself. The copy of a kept file
  was recognized by its size.
- **Fix:** Every file that the node lacks is linked. Otherwise unchanged, that would leave a new node's recent tiles in cold storage,
  so a later run copies the kept files back, once the node's stored list of missing blocks no longer has them. A kept file and its
  copy must end with the same block.
- **Tests:** `cold_storage_and_the_incomplete_files_restore_a_log_that_no_node_had_moved`,
  `reports_a_cold_copy_of_a_kept_file_that_is_of_another_history`
- **Cost:** Each run reads 8 KiB of each kept file and of its copy. Damage elsewhere in a copy is found only when the file is linked.
  A file whose last entry continues in a lost block cannot be checked, so it is not linked.
