# asyncpg truncated a fractional bound

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** `age < $1` with 30.5 counted `age < 30`.
- **Cause:** the proxy described the parameter as `bigint`, and asyncpg truncates a float to that type.
- **Fix:** a parameter that is compared with an integer is `numeric`.
- **Test:** `test_asyncpg_binds_lists_and_floats`, `describes_outputs_and_placeholders`.
- **Cost:** asyncpg refuses a NumPy integer for such a parameter.
