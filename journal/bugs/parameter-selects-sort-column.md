# A parameter selected the sort column

- **Found by:** A model tester of the clients.
- **Symptom:** In `clients/parameter_selects_sort_column`, `ORDER BY ($1)` was a column position.
- **Cause:** The check saw only the token directly after `BY` or a comma.
- **Fix:** It skips parentheses and signs.
- **Test:** `test_python_parameter_cannot_select_a_sort_column` in `tests/test_proxy_consistency.py`.
- **Cost:** None.
