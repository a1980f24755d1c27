# The proxy's division error revealed a masked count

- **Found by:** a model tester of the fixes.
- **Symptom:** `1.0 / (COUNT(*) - k)` was masked for every `k` but the count, which gave the error `22012`. One small group without a denominator failed a table of rates.
- **Cause:** PostgreSQL's error was raised during evaluation, before any mask applied.
- **Fix:** That dialect carries the threshold, and a formula that it masks is NULL instead. No saved file has the dialect.
- **Limits:** An overflow still fails the statement, since a saved file must give the same table under every mask.
- **Tests:** `test_division_by_a_masked_zero_is_no_error`.
- **Cost:** A group with such a division is traced once more.
