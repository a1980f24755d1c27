# Local INT96 timestamps were shifted

- **Found by:** A model tester of data files.
- **Symptom:** The cases `int96-local-time-shifted` of `files` did not give their expected rows.
- **Cause:** INT96 states no zone, and was taken for UTC.
- **Fix:** Unless Spark wrote the file, a conversion needs `--int96-zone`.
- **Test:** `int96_timestamp_needs_a_declared_zone`.
- **Cost:** Files from Hive need the flag.
