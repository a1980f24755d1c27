# HAVING dropped a group whose code was written without its dot

- **Found by:** a model tester of the clients.
- **Symptom:** with the key `COALESCE(diagnosis_code, 'none')`, `HAVING code IN ('E119', 'I10')` returned only `I10`.
- **Cause:** a `CASE` or `COALESCE` key had the type of an open category, which has no spelling rules.
- **Fix:** if such a key returns one code column or constants, a literal that matches no constant is read as that column's code.
  Saved answers before version 3 keep their meaning.
- **Test:** `normalizes_a_code_that_is_compared_with_a_coalesce_key` failed before.
- **Cost:** a literal that is neither a constant nor a valid code is an error. A key that mixes several columns or prefix lengths
  is still compared as written, as in DuckDB.
