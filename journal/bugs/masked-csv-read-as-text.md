# pandas read masked counts as text

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** the maximum of 120, 90 and a masked count was `'90'`.
- **Cause:** an earlier fix wrote a masked CSV cell as `*`.
- **Fix:** the cell is `NA`, which pandas and R read as missing.
- **Test:** `test_masked_csv_column_is_numeric_in_pandas`.
- **Cost:** none.
