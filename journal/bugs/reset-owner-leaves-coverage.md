# A reset owner had no weight in coverage

- **Found by:** a model tester, and a model's review of the code.
- **Symptom:** after a reset, an answer without half of all rows passed the threshold with 100% of rows, and `max_excluded_count` was 0. With `--holders-only`, the owner left both denominators.
- **Cause:** coverage read rows and attributes from the current root, which a reset discards.
- **Fix:** until its next root, the owner counts with the rows and attributes of its last logged one. Saved answers of versions 1 and 2 keep their rule. The reference verifier and the chaos checker follow.
- **Test:** `reset_owner_counts_with_the_rows_of_its_last_root`, `reset_holder_stays_in_the_scope_of_holders`.
- **Cost:** queries are refused until a large reset owner publishes again or is revoked. Its first root then counts as it is, even if the owner is still reloading.
