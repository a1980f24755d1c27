# A new source with another key doubles rows (open)

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 200 rows instead of 150 when a job gained `--source`, and dropped or changed its key at once.
- **Cause:** A row with a key stores no hash of its other fields, so only its mapped values can be compared.
- **Not fixed:** Equal values are common between different systems, so refusing them would stop jobs that work. No code was tried.
- **Test:** `known_issue_source_with_another_key_adds_no_row_that_was_loaded_without_one`.
