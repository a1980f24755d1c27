# A prepared statement used a stale schema

- **Found by:** a model tester of the clients.
- **Symptom:** an attribute that had just been announced was unknown. A parameter whose attribute had become a category failed without `0A000`, so drivers did not prepare again.
- **Cause:** only execution synced before it reported an error, and parameter types were compared only after a successful answer.
- **Fix:** preparation syncs once before an SQL error, and a failed answer compares the types too.
- **Test:** `test_prepared_statement_fails_after_its_parameter_type_changes`. It also replaces an assertion that the fix for fractions had removed.
- **Cost:** an invalid prepared statement costs a sync.
