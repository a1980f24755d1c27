# Distinct binary keys collided

- **Found by:** A model tester of the owner.
- **Symptom:** A record was dropped (`owner/binary_keys_collide`).
- **Cause:** Binary Parquet values were trimmed like text.
- **Fix:** Bytes that are not plain text hash as a UUID or as hexadecimal digits.
- **Test:** `binary_keys_are_distinct_and_match_their_uuid_text`.
- **Cost:** A key that was stored earlier can still collide, because its hash lacks the trimmed bytes.

A model tester of owners found that space-padded binary text then missed its CSV form. Trailing spaces now count as plain text
(`padded_binary_key_matches_its_text`).
