# A chart omitted the scope Holders only

- **Found by:** A model tester of the clients.
- **Symptom:** The image said 100.0% of rows for 1 of 40 owners.
- **Cause:** Its note had the coverage without the scope.
- **Fix:** A second note names the scope.
- **Test:** `test_chart_names_the_holders_scope` in `tests/test_proxy_consistency.py`.
- **Cost:** None.
