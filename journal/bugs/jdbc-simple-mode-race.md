# A JDBC string in simple mode was still divided

- **Found by:** a model tester of the clients.
- **Symptom:** with `preferQueryMode=simple`, 16 to 25 of 100 executions gave a numerator and a denominator over different owners.
- **Cause:** the second query was refused only if it had arrived when the first was answered.
- **Fix:** no message shows whether another belongs to its string, so every `SELECT` that JDBC sends through the simple protocol is
  refused. The check for unread input is gone. `COPY` still works.
- **Test:** `test_jdbc_query_in_simple_mode_is_refused_before_another_arrives` failed before. It replaces a test that allowed one query.
- **Cost:** single queries in that mode, and plain statements with `extendedForPrepared`, are refused too. The error names the option.
