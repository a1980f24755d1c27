# A cumulative file without a key is refused in two cases

- **Found by:** A model tester's random sequences of the runbook, reduced by a model developer.
- **Symptom:** The load exits with 2 and stores nothing. One load with `--repeated-rows skip` gives the right count, and later ones
  need no flag.
- **Cause, by reading:** A file of 0.1.0 is a prefix only if its bytes recur, which a new column prevents. And a reset renumbers a
  surviving load, which is then no prefix itself, but counts as a different extension of the reloaded earlier file.
- **Fix:** The surviving load is a prefix once all rows of its file are stored again. Until then the file is refused, since a row that
  seems lost may be stored under other options.
- **Test:** `cumulative_files_without_a_key_load_again_after_a_reset`.
- **Open:** `known_issue_released_file_is_a_prefix_of_one_with_another_column`; no fix was tried. Accepting that prefix by its values alone
  would skip different records with equal values.
