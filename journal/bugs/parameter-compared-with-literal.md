# A parameter that was compared only with a literal was refused

- **Found by:** a model tester of the clients.
- **Symptom:** `WHERE $1 = 0 OR age > $2` failed in asyncpg, psqlODBC and R, and `$1::INTEGER = 0` in psycopg too.
- **Cause:** a literal gave the placeholder no type, so it was text. A comparison of two literals accepted no cast.
- **Fix:** the placeholder has the literal's type unless another use gives it one, and either literal can have a driver's cast.
- **Test:** `test_parameter_has_the_type_of_the_literal_that_it_is_compared_with` failed before.
- **Cost:** none.
