# JDBC decoded a string's first result with the last query's columns

- **Found by:** a model tester of the clients.
- **Symptom:** with `prepareThreshold=-1`, `SELECT SUM(...) AS total ...; SELECT COUNT(*) AS n ...` returned `n = 844429225099266`
  for `total = 25845.52`. With default options, so did the sixth execution after `getParameterMetaData` or `getMetaData`.
- **Cause:** the driver (42.5.5). When it describes a string without running it, it assigns every row description to the first
  statement, and does not describe that one again. The tester saw the same with PostgreSQL 15.
- **Fix:** the proxy tracks which columns the driver has assigned to each statement, and refuses to execute one that has the wrong
  ones. Strings with equal columns, and statements that are parsed or described again, run as before.
- **Tried and failed:** forgetting the statement, so that the driver would prepare it again on `26000`. It did not retry a string.
- **Test:** `test_jdbc_never_decodes_a_result_with_other_columns` failed before.
- **Cost:** a driver version without the bug would be refused in the same cases.
