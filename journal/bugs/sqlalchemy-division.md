# SQLAlchemy's divisions gave wrong numbers

- **Found by:** a model tester of the clients.
- **Symptom:** through the proxy, a relative risk of 2.0 came out as 2.8, and `sum // 10 * 10` as 21 instead of 20.
- **Cause:** SQLAlchemy writes for PostgreSQL: `a / CAST(b AS NUMERIC)` for `a / b`, and `a / b` for `a // b`. vfq followed DuckDB,
  where that cast rounds to 3 digits, and `/` never truncates.
- **Fix:** a divisor with that cast keeps every digit, in every interface. Saved answers before version 3 still round. The proxy
  refuses an integer divided by a parameter that is cast to an integer.
- **Tests:** `test_division_as_sqlalchemy_writes_it_keeps_every_digit` and
  `test_floor_division_by_a_parameter_as_sqlalchemy_writes_it_is_refused` failed before.
  The tests `cast_without_a_scale_*` cover old files and the regressions below.
- **Regressions:** the first fix dropped every such cast. A model tester found that `ROUND(AVG(x)::numeric, 2)` then rounded the double
  1.00499... down, and that `SUM(x) * $1::numeric` changed its type after its description. So only divisors differ from DuckDB.
  The next tester found that a divisor in parentheses or with two casts still rounded, which is fixed. Factors and negative divisors
  were [fixed later](numeric-cast-rounds-decimal.md).
- **Cost:** one more difference from DuckDB. A `/ $1::INTEGER` that was meant
  to keep the fraction needs another cast.
- **Later:** [the other forms of `//`](sqlalchemy-floor-division.md) are refused too.
