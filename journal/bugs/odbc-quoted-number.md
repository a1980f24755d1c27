# psqlODBC's number was compared with a quoted number as text

- **Found by:** A model tester of the clients.
- **Symptom:** `WHERE ? < '10'` with 9 counted 0 rows.
- **Cause:** psqlODBC sends the number 9 and the text `9` as the same bytes, without a type, and the literal makes the parameter text.
- **Fix:** A description also lists the comparisons of a placeholder with a text literal, including those of `BETWEEN` and `IN`. The proxy
  refuses one whose truth differs between text and numbers, if the connection has sent psqlODBC's opening catalog query. psycopg, asyncpg
  and JDBC give numbers a type, so their untyped values are texts and compare as before.
- **Tests:** `test_odbc_compares_a_number_with_a_quoted_number` failed before.
  `test_text_parameter_is_compared_with_a_quoted_number_as_text` covers psycopg and asyncpg.
- **Cost:** Through psqlODBC, such a comparison of a real string needs a cast to `TEXT`.
- **Also:** RPostgreSQL sends 9 and `"9"` as the same bytes too. The same refusal, with the same cost, applies to a statement that declares
  no parameter types, except in asyncpg. `test_r_compares_a_number_with_a_quoted_number` failed before.
