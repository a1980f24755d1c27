# Text after a stray END was ignored

- **Found by** a model developer, by comparing unusual syntax with DuckDB.
- **Symptom:** `WHERE age > 30 END AND age > 40` counted 4 rows instead of failing, and `ORDER BY -1` did not sort.
- **Cause:** `sqlparser` stops at an `END` without an error, and a signed number was a constant sort key.
- **Fix:** both are errors. Saved answers before version 3 keep their meaning.
- **Test:** `rejects_text_after_end_and_a_signed_position`.
- **Cost:** none.
