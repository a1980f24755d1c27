# NaN ranked first in a data frame

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** with one rate of `0 / 0`, `idxmax` named that group, and `mean` was missing.
- **Cause:** an earlier fix kept NaN apart from NULL in a nullable column, and pandas' reductions skip only masked values.
- **Fix:** that change is undone, so NaN is a missing value.
- **Test:** `test_pandas_reductions_skip_nan`.
- **Cost:** only `answer.rows` distinguishes NaN from NULL.
