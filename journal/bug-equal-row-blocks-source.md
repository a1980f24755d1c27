# One equal row blocked a named source

- **Found by:** A model tester of [an earlier fix](bug-added-source-doubles-rows.md).
- **Symptom:** A branch's second file was refused, because one row equalled a row without a source. The advised `keep` then stored its
  overlap with the first file again: 65 rows instead of 50.
- **Cause:** One identical row sufficed to refuse any file of a source, and `keep` also ends the comparison within the source.
- **Fix:** A later file is refused for a key, for a stored file as its prefix, or if at least half of its new rows are identical.
  The error says to remove the source's own repeats before passing `keep`.
- **Test:** `one_equal_row_without_a_source_does_not_block_a_later_file_of_a_source`.
- **Cost:** This undoes a part of that fix. Without a key, a smaller share of true repeats looks like a coincidence, and is added
  (`known_issue_later_file_of_a_source_adds_no_row_that_was_loaded_without_one`).
