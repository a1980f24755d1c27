# asyncpg truncated a parameter that is cast to an integer

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** `COUNT(*) * $1::INTEGER` with 2.7 multiplied by 2, although `2.7::INTEGER` is 3.
- **Cause:** the proxy described the parameter as `bigint`, for which asyncpg drops the fraction before it sends the value.
- **Fix:** no untyped parameter is described as an integer. The value arrives whole, and is rounded or refused as a literal is.
- **Test:** `test_asyncpg_truncates_no_integer_parameter` failed before.
- **Cost:** a driver that checks types strictly needs a decimal for `LIMIT $1`, as it already does for `age > $1`.

Two related leads were fixed later: [asyncpg's `datetime`](asyncpg-drops-time.md) and [psqlODBC's numbers](untyped-numbers-compared-as-text.md).

A model tester of this fix found a regression: asyncpg no longer bound a NumPy integer or `Decimal("2.0")` to `LIMIT`. A row count or a
length is now described to asyncpg as a double, which takes both and keeps a fraction
(`test_asyncpg_binds_any_whole_number_to_a_limit` failed before). Comparisons and casts stay `numeric`, so asyncpg still refuses a NumPy
integer there: as a double, a long `Decimal` or an integer above 2^53 would silently change.

That was later narrowed: a parameter that is only compared with integers is a double too. Stored integers are below 2^39, so rounding
changes a comparison only for a `Decimal` that differs from an integer after its 15th digit. PostgreSQL would truncate that one whole.
