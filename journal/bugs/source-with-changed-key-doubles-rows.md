# A new source with another key doubles rows

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 200 rows instead of 150 when a job gained `--source`, and dropped or changed its key at once.
- **Cause:** A row with a key stores no hash of its other fields, so only its mapped values can be compared.
- **Fix:** If rows without a source have the file's attributes and another key, a row with their values is refused.
- **A wrong first try:** Refusing only if equal rows outnumbered the different rows of their dates. The tester's case has 50 of each.
- **Test:** `source_with_another_key_adds_no_row_that_was_loaded_without_one`.
- **Cost:** A second system with the same attributes and another key needs `--independent-source` once one row coincides.
