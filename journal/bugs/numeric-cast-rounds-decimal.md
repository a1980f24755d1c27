# A cast to NUMERIC rounded a factor and a negative divisor

- **Found by:** model testers of the clients.
- **Symptom:** `COUNT(*) * $1::NUMERIC` multiplied by 0.013 for 0.0125. `COUNT(*) / $1::NUMERIC` with 3 rows and -0.0012 gave -3000
  instead of -2500. SQLAlchemy adds that cast to decimal parameters with asyncpg.
- **Cause:** the cast meant `DECIMAL(18, 3)`, as in DuckDB, unless it was the divisor itself. A negative value is bound as
  `-0.0012 ::NUMERIC`, where the divisor is the negation.
- **Fix:** the cast keeps every digit of a decimal, wherever it is. The scale of an output can then depend on a parameter, which
  broke [the first attempt](sqlalchemy-division.md). The proxy now describes the `numeric` columns of such a statement without a
  scale, as PostgreSQL does. Saved answers before version 3 still round.
- **Not changed:** a double still becomes `DECIMAL(18, 3)`, because `ROUND(AVG(x)::NUMERIC, 2)` must agree with DuckDB. So the rule
  for divisors stays for doubles, and now also applies below a negation.
- **Tests:** `decimal_that_is_cast_to_numeric_keeps_every_digit`, `cast_without_a_scale_rounds_a_double_unless_it_is_a_divisor` and
  `test_parameter_that_is_cast_to_numeric_keeps_every_digit` failed before.
- **Cost:** a wider difference from DuckDB. A product of such parameters with over 38 digits is an error instead of being rounded.

A model tester of this fix found that psycopg2 writes a small factor as `1.25e-05`, which was a double and was rounded to 0. Any
literal now keeps its digits in such a cast.
