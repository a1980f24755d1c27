# Mapping a key column disabled the key

- **Found by:** A model tester of the owner.
- **Symptom:** An overlap was stored twice (`owner/announce_disables_key`).
- **Cause:** A mapped column hashes differently, so the loads seemed to have different keys, and `--load-id` implied `keep`.
- **Fix:** Keys are also hashed as if their two newest attributes were unmapped. Where two keys cannot be compared, only a
  `--repeated-rows` flag decides, and no saved or implied action.
- **Test:** `key_matches_after_its_columns_are_mapped`.
- **Cost:** `watch` refuses overlapping files after any other change to a key.
