# asyncpg truncated a parameter that is cast to an integer

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** `COUNT(*) * $1::INTEGER` with 2.7 multiplied by 2, although `2.7::INTEGER` is 3.
- **Cause:** the proxy described the parameter as `bigint`, for which asyncpg drops the fraction before it sends the value.
- **Fix:** no untyped parameter is described as an integer. The value arrives whole, and is rounded or refused as a literal is.
- **Test:** `test_asyncpg_truncates_no_integer_parameter` failed before.
- **Cost:** a driver that checks types strictly needs a decimal for `LIMIT $1`, as it already does for `age > $1`.

Two related leads reproduce and remain open.

- asyncpg sends only the date of a `datetime` (`test_known_issue_asyncpg_datetime_keeps_its_time`). The bytes are those of a
  date, so the proxy cannot recognize it. Describing every date parameter as a timestamp would affect all drivers, and was not tried.
- psqlODBC sends numbers without a type, so `? < ?` compares 9 and 10 as text
  (`test_known_issue_odbc_compares_two_parameters_as_numbers`). A refusal needs the parser to report which placeholders are
  compared with each other, because `? = 'all'` and `? IS NULL` have no inferred type either, and work.

A model tester of this fix found another cost: asyncpg no longer binds a NumPy integer or `Decimal("2.0")` to `LIMIT`. `int` converts them.
