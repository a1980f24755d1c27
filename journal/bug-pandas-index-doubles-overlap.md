# The index of a pandas file doubled the overlap of a rolling export

- **Found by:** A model tester of clients.
- **Symptom:** Without a key and with a saved `skip-identical`, two windows of a filtered frame that `to_parquet()` wrote gave 259 rows instead of 171.
- **Cause:** pandas stores row numbers as `__index_level_0__`, or as `Unnamed: 0` after it has read its own CSV. They shift with the window,
  and counted as an unmapped column.
- **Fix:** In a file with such a column, a row that has stored values and is not identical needs `--uncertain-rows`. Fingerprints are unchanged.
  Omitting the column from them would miss every stored row, and would drop records whose index is an identifier.
- **Test:** `row_that_may_differ_only_in_a_pandas_index_is_uncertain`.
- **Cost:** Such a rolling export is refused until it is written with `index=False`. A new record with the values of a stored row that its file
  does not repeat also needs a code, even if a named column differs, because the stored hash does not tell which column does.
