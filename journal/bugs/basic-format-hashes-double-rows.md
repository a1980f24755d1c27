# Hashing basic-format times counted rows twice

- **Found by:** A model tester of the fix for [basic-format times](basic-format-time.md).
- **Symptom:** After an upgrade from `1427fc7`, `keep` added a cumulative export again (52 rows instead of 28), a keyless correction counted
  twice, and a grown Parquet file or a repeated `--load-id` was refused. Without an upgrade, the overlap was added again if a key's
  `1741075200.000` became `1741075200`, or a basic-format time became a bare date.
- **Cause:** The digests and hashes changed without a new fingerprint version, and only some comparisons tried the former ones.
- **Fix:** The hashing of those times is undone, so the hashes are those of `1427fc7`. No release had the others.
- **Rejected:** Keeping it for keys alone. From reading the code, digests do not cover keys, so a file whose first rows differ from an earlier file only in their times
  would still be taken for its extension. A key whose time becomes a bare date would still be added again.
- **Tests:** `basic_format_time_matches_its_bare_date`, `unix_time_key_matches_without_its_zero_fraction`. The upgrades were rerun on real processes.
- **Cost:** The first bug is open again.
