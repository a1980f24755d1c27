# An optional filter was refused

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** `WHERE $1 IS NULL OR cost = $1` could be prepared, but failed when it ran.
- **Cause:** `IS NULL` in `WHERE` took no literal as its subject. `NULL::INTEGER` was no literal, and NULL was no `LIKE` pattern.
- **Fix:** `IS NULL` of a literal is a constant, NULL can have the casts that drivers add, and `LIKE NULL` is neither true nor false.
- **Test:** all six cases of `test_null_parameter_disables_an_optional_filter` failed before.
- **Cost:** none. `= ANY(NULL)` is still refused.
