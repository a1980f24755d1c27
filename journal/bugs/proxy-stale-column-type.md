# A prepared statement kept an outdated column type

- **Found by:** A model tester of the clients.
- **Symptom:** `clients/stale_prepared_column_type` read 12.5 as 562949953421313.
- **Cause:** Results were sent under the types of the time of preparation.
- **Fix:** Each execution compares the types, and fails with `0A000` as PostgreSQL does.
- **Test:** `test_prepared_statement_fails_after_its_column_type_changes` in `tests/test_proxy_consistency.py`.
- **Cost:** A driver that does not prepare again reports an error.
- **Found again** by a model tester of the fix: asyncpg truncated 2.5 to a parameter's earlier type, and counted 40 instead of 10.
  Each execution with parameters now describes the statement again. The same test covers it.
