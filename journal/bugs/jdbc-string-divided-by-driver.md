# The driver divided a JDBC string

- **Found by:** a model tester of the clients.
- **Symptom:** a ratio of 1/5 instead of 1/2, with `preferQueryMode=simple`, or from the sixth execution of 40 queries with 200 columns each.
- **Cause:** in simple mode, each statement of a prepared string is its own message. Otherwise the driver sends a `Sync` once it estimates 64,000 bytes of results.
- **Fix:** a second query that the driver sent without waiting for the first one's result is refused. Every column has the size 1 for JDBC, and a string of over 40,000 columns is refused.
- **Test:** `test_jdbc_string_in_simple_mode_is_refused_instead_of_divided`, `test_jdbc_never_divides_a_wide_string`.
- **Cost:** those two refusals. The first depended on timing, and was [replaced](jdbc-simple-mode-race.md).
