# Statements had another meaning than in DuckDB

- **Found by** model testers of answers and of the core: `answers/sql_differs_from_duckdb`.
- **Symptom:** other rows with exit code 0.
- **Cause:** bounds were normalized, `ISNULL` and shadowed columns were read as aliases, constant conditions became keys, a carriage return ended no comment, a cast read `2.5e0` as a decimal, and an alias required the attribute of its name.
- **Fix:** each has DuckDB's meaning or is an error. Saved answers before version 3 keep theirs.
- **Test:** `crates/vfq-sql/tests/sql/syntax.rs`.
- **Cost:** a few more refusals.
