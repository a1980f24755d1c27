# A file that differed only in HL7 times was skipped

- **Found by:** A model tester of owners.
- **Symptom:** With `--date-format %Y%m%d%H%M`, the evening's file was "already loaded": 50 rows instead of 100.
- **Cause:** Fingerprints cover a mapped time only if it has a colon, and equal digests made a file a prefix before its keys were
  compared.
- **Fix:** With such a format, the bytes must confirm the prefix. Changing the fingerprints was rejected, because
  `skip-identical` would then add again every row that was stored earlier.
- **Test:** `times_without_a_colon_distinguish_files` failed before.
- **Cost:** Without a key, such a growing export from a pipe needs `--repeated-rows`, and `skip-identical` still ignores the times.
