# A file that an earlier release had loaded could not restore its rows

- **Found by:** The list of known bugs (K13), and a model tester of ingest (`restore8.py`, `restore9.py`).
- **Symptom:** After an upgrade and the loss of `rows`, the original commands gave other rows, so only a reset helped. 0.1.0 stored
  `I10X` as written. `d04b6dd` stored 166 rows for the 150 records of a job that gained `--time-zone`.
- **Cause:** Each fix of a reader or of the search for repeats changes the rows that some file gives.
- **Fix:** The program that loaded a file reloads it. The owner serves control protocols 3 and 4 while rows are missing. Such a load
  is stored as an unverified replacement, so it is discarded if it exceeds the logged root, and by a reset. With the released programs,
  all 12 `zone` and 5 `retry` cases of `d04b6dd` are restored, and so are the codes and a doubled grown file of 0.1.0.
- **Rejected, without code:** Omitting the new checks during a restore. The root is compared only after the last file, so nothing
  says which release's rule applies to an earlier one. It would also not restore values that were read differently.
- **Tests:** `earlier_release_restores_missing_rows_and_is_refused_afterwards`, `earlier_release_adds_no_row_that_the_logged_root_lacks`.
  They copy the released message types, because CI has no released program. The expected failure
  `file_gives_the_values_that_the_release_stored` is removed: today's reader still gives other values, by design.
- **Cost:** The operator needs the earlier program, and the current one still fails on those files. A changed response needs a
  conversion in `control/released.rs`.
