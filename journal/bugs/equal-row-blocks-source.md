# One equal row blocked a named source

- **Found by:** A model tester of [an earlier fix](added-source-doubles-rows.md).
- **Symptom:** A branch's second file was refused, because one row equalled a row without a source. The advised `keep` then stored its
  overlap with the first file again: 65 rows instead of 50.
- **Cause:** One identical row sufficed to refuse any file of a source, and `keep` also ends the comparison within the source.
- **Fix:** A later file is refused for a key, for a stored file as its prefix, or if at least half of its new rows are identical.
  The error says to remove the source's own repeats before passing `keep`.
- **Test:** now `independent_source_skips_only_its_own_repeats`.
- **Cost:** This undoes a part of that fix. Without a key, a smaller share of true repeats looks like a coincidence, and was added.

## A second fix

- **Symptom:** A later file with 1 repeat among 3 rows gave 6 rows instead of 5. A file without varying unmapped columns was not checked at all.
- **Cause:** The rows cannot tell a repeat from a coincidence, and the only declaration, `keep`, meant too much.
- **Fix:** Both exceptions are gone, so one identical row is refused again. `--independent-source` settles it, can be saved in a
  mapping, and leaves the comparison within the source on.
- **Tests:** `later_file_of_a_source_adds_no_row_that_was_loaded_without_one`,
  `source_without_unmapped_columns_adds_no_row_that_was_loaded_without_one`, `saved_independence_applies_only_to_its_source`.
- **Cost:** One more option. A job with a source whose rows can equal rows without one stops until it has that option.
