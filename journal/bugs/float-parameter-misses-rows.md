# A float parameter missed the rows that equal it

- **Found by:** A model tester of the clients.
- **Symptom:** `dispense_amount = ?` with 19.99 counted 0 instead of 40 through psqlODBC.
- **Cause:** psqlODBC sends 17 digits, which were read as an exact decimal. Iteration widens a pandas float32 column.
- **Fix:** Floats, and untyped numbers that are a double's 17-digit form, are bound in their shortest form. Python iterates over
  the NumPy array.
- **Test:** `test_odbc_double_selects_equal_rows`, `test_python_float32_selects_equal_rows` in `tests/test_proxy_consistency.py`.
- **Cost:** An untyped exact decimal that equals a double's 17-digit form is shortened too.
- **Found again** by a model tester of the fix, for a categorical float32 column. The Python test covers it.
