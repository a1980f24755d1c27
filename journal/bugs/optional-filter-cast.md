# An optional filter with a cast was refused

- **Found by:** A model tester of the clients.
- **Symptom:** `?::INTEGER IS NULL OR cost = ?` failed through psqlODBC. With `NUMERIC`, `DOUBLE PRECISION` or `BOOLEAN`, it failed in
  every driver.
- **Cause:** `IS NULL` gave its placeholder no type, so 9 was bound as `'9'::INTEGER`. And only a cast to an integer, a date or text
  was a literal.
- **Fix:** The placeholder has its cast's type unless another use gives it one. `IS NULL` accepts NULL or a number with a cast to any
  number type that holds it, and a boolean can have a cast to `BOOLEAN`. Saved answers before version 3 keep their meaning.
- **Tests:** `test_optional_filter_takes_a_cast_number` and five new cases of `test_null_parameter_disables_an_optional_filter` failed
  before. `cast_literal_is_tested_for_null_only_if_its_type_holds_it` checks the limits of the types.
- **Cost:** asyncpg needs a date, not a string, for a parameter whose only use is `$1::DATE IS NULL`. In `WHERE`, a comparison still
  takes no cast to `NUMERIC` or `DOUBLE`, which could round: write `$1::NUMERIC IS NULL OR dispense_amount > $1`.
