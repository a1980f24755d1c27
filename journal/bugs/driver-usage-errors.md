# Ordinary use of drivers failed

- **Found by** a model tester of the clients: `clients/driver_usage_errors`.
- **Symptom:** errors for a SQLAlchemy `where`, a parameter in a rate or in `COALESCE`, and asyncpg's lists and floats.
- **Cause:** a cast literal was no literal, and a placeholder had a type only in a comparison. asyncpg looks up array types in the
  system catalogs, and sends a double's exact expansion.
- **Fix:** a cast that keeps a value is accepted, those placeholders are described, the lookup is answered, and an expansion is
  bound in its shortest form.
- **Test:** `test_parameters_in_a_rate_a_default_and_a_cast`, `test_asyncpg_binds_lists_and_floats`.
- **Cost:** a statement with parameters is described twice. `$1 * COUNT(*)` still needs a cast.
