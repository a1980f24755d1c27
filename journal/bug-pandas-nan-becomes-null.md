# to_pandas turned NaN into NULL

- **Found by** a model tester of the clients, as a lead.
- **Symptom:** `0 / 0` arrived as `pd.NA`.
- **Cause:** pandas converts NaN when it builds a nullable column from values.
- **Fix:** the column is built from values and a mask.
- **Test:** `test_pandas_distinguishes_nan_from_null`.
- **Cost:** none.
