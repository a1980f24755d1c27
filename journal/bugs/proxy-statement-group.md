# Queries of one string had different owners

- **Found by:** A model tester of the clients.
- **Symptom:** `clients/jdbc_statement_group` and `clients/show_splits_statement_group` gave 40/1,188 instead of 40/100.
- **Cause:** The proxy grouped only adjacent queries of a simple `Query` message. JDBC splits a string into a pipeline.
- **Fix:** The first query answers all queries of the string, or all before the next `Sync` or `Flush`.
- **Test:** `test_queries_around_a_show_share_owners`, `test_queries_before_one_sync_share_owners` in
  `tests/test_proxy_consistency.py`.
- **Cost:** A pipeline cannot be told from a JDBC string, so its queries also share owners and fail together, 64 at a time. A
  changed query setting or a `COPY` between queries is refused.
- **Found again** by a model tester of the fix, with JDBC: a `SHOW vfq.excluded` failed in the look-ahead and ended the group, and from
  the sixth execution of a prepared string the driver sent a `Sync` before each query. The look-ahead now skips `SHOW`, and its
  other errors fail the group. JDBC, recognized by its startup message, is told that text and decimals have a bounded size, so it
  sends no such `Sync`. Test: `test_jdbc_queries_of_one_string_always_share_owners`.
  A JDBC string of over 64 queries or 2 MiB was divided too, and is now refused (`test_jdbc_string_that_exceeds_one_group_is_refused`).
