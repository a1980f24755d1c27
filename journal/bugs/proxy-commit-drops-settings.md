# A commit after a failed statement silently dropped the pin and the mask

- **Found by:** a model tester of the clients.
- **Symptom:** with pyodbc's defaults or JDBC's `autosave`, `SET`, a failing query and `commit()` left the connection without its settings.
- **Cause:** the proxy reported an intact transaction after an error, so drivers did not return to their savepoint. It still rolled back at `COMMIT`.
- **Fix:** it reports a failed transaction while a `COMMIT` would roll back and there is a savepoint. The first fix did so without a savepoint too, after which ADBC refused every statement.
- **Tests:** `test_driver_that_undoes_only_a_failed_statement_keeps_the_settings`.
- **Cost:** none.
