# The proxy silently differed from PostgreSQL

- **Found by:** A model that compiled the known bugs from the manual. The fixer found the last five by reading.
- **Symptom:** `/` on integers kept the fraction, division by 0 gave `Infinity`, and NULL sorted last under `DESC`. Doubles rounded ties away from zero,
  `29.0 / 100 * 100 >= 29` was false, `PERCENTILE_CONT` dropped digits, `\` did not escape in `LIKE`, and `ORDER BY n` chose the alias `"N"`.
- **Cause:** The dialect changed only casts and `ROUND`.
- **Fix:** [Integer division is refused](../proxy-postgresql-semantics.md#division-and-order), as is a sort key that names both a call and a column. The rest follows PostgreSQL. The catalogs also sort NULL and divide by 0 as it does.
- **Tests:** `tests/test_proxy_postgres_semantics.py`.
- **Cost:** Programs that divide two counts through the proxy must add a cast.
