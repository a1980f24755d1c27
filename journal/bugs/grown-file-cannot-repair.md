# A file that had grown could not restore its earlier rows

- **Found by:** A model tester of the owner.
- **Symptom:** After damage to the first load of a growing export, loading the export exited with 5 or 2. Only a reset helped.
- **Cause:** The file was either a stored load or longer than the gap.
- **Fix:** `ingest` fills the gap with the file's first new rows, which the logged root verifies, and then loads the file as usual.
- **Test:** `grown_file_restores_the_rows_of_its_earlier_version`.
- **Cost:** While a gap exists, a file that fits it is read twice.
