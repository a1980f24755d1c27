# asyncpg truncated a fractional default

- **Found by:** a model tester of the clients.
- **Symptom:** `COALESCE(days_supply, $1)` with 30.5 merged the NULL group into that of 30.
- **Cause:** the parameter was described as `bigint`, as those of comparisons had been.
- **Fix:** both are `numeric`, so the value arrives whole and the statement is refused, as it is with a literal. `LIMIT`, the length of `LEFT` and an explicit cast keep PostgreSQL's integer types.
- **Test:** `describes_the_default_of_an_integer_as_numeric`.
- **Cost:** none.
