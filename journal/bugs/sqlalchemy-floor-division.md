# SQLAlchemy's // kept the fraction

- **Found by:** a model tester of the clients.
- **Symptom:** through the proxy, `func.count() // func.count(records.c.age)` had a fraction.
- **Cause:** SQLAlchemy sends `count(*) / count(records.age)`, and relies on PostgreSQL's truncation. The same tokens are the documented
  way to write a rate, so no rule on the tokens can serve both.
- **Rejected:** making SQLAlchemy write `FLOOR`, since `div_is_floordiv` is a constant of its dialect that no reply of a server changes.
  Recognizing its connections, since it sends its probes only on the first connection of a pool.
- **Fix:** the proxy recognizes the layout of SQLAlchemy's compiler (`check_floor_division`), and refuses `/` on integers in such a
  statement. SQLAlchemy's true division always casts the divisor, so it is not affected. It is a refusal, not a truncation, because
  white space must never change a number.
- **Test:** `test_floor_division_as_sqlalchemy_writes_it_is_refused` failed before. It replaces an expected failure whose text was not
  SQLAlchemy's but that of a documented rate, which must keep its fraction.
- **Cost:** this is a heuristic. A rate that an analyst writes in exactly that layout, with the trailing space, is refused until its
  divisor has a cast. A statement that is reformatted between SQLAlchemy and the proxy is not recognized. The refusal comes after the
  query has run.

A model tester of this fix found two faults. An uppercase aggregate in `text(...)` disabled the check, which it now does only without
a lowercase one (`rejects_floor_division_beside_an_uppercase_aggregate`). And the parameter 100.0 is bound as an integer, so a rate in
`text(...)` with that factor was refused. The proxy now repeats a failed check with `.0` after each whole parameter whose type is no
integer, and refuses only if that fails too (`test_rate_with_a_whole_float_is_no_floor_division` failed before). The text that runs is
unchanged.
