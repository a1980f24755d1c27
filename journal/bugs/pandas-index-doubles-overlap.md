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
- **Open:** A model tester found that this stops a `watch` of disjoint batches with a stable index: 37 rows instead of 150. The error wrongly said
  that the rows may differ only in the index, and was corrected. The refusal stays. Ignoring the index would silently drop the records that
  only a stable index tells apart, which earlier releases count, and a stored row has no room for a second hash without the index.
  See `known_issue_compares_named_columns_beside_a_pandas_index`.
