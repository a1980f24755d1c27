# psqlODBC's numbers were compared as text

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** `WHERE ? < ?` with 9 and 10 counted 0 rows.
- **Cause:** psqlODBC sends numbers without a type, and neither placeholder gives the other one. The bytes are those of the texts.
- **Fix:** a description lists the comparisons of two placeholders. The proxy refuses one if a parameter is untyped and the comparison's
  truth differs between text and numbers.
- **Test:** `test_odbc_compares_two_parameters_as_numbers` failed before.
- **Cost:** such a comparison of real strings, which psycopg and asyncpg do not type either, needs a cast to `TEXT`.
