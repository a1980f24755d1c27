# A Parquet UUID differed from its plain bytes

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 200 rows instead of 150 after a column lost its UUID annotation.
- **Cause:** [A fix](encoding-doubles-identical-rows.md) hashed only annotated UUIDs as text.
- **Fix:** Parquet hashes the bytes again, and the text of a UUID hashes as its bytes.
- **Test:** `uuid_is_identical_with_any_parquet_annotation`.
- **Cost:** The hashes of the unreleased profile version 6 changed.
