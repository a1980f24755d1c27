# After a reset, `keep` omitted lost rows that equal rows of another file

- **Found by:** A model tester of the owner's fixes, in the fix of [the opposite bug](reset-reloads-grown-file.md).
- **Symptom:** After damage, a reset and a reload of both files, 210 records counted as 150.
- **Cause:** The start of a grown file was compared with all stored rows of its source. Under `keep`, equal rows of other files are
  other records.
- **Fix:** It is compared only with the stored versions of the same file. If a version skipped rows as repeats of other files, it is
  compared with all rows, and refused if more of them match than were skipped.
- **Tests:** `keep_restores_lost_rows_that_equal_rows_of_another_file`, `keep_restores_no_row_that_an_earlier_version_skipped`.
- **Cost:** Such a load lists all stored loads, and reads the start of the file again for each shorter one with the same name that
  its digests do not identify.
