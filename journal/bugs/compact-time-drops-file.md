# A file that differed only in HL7 times was skipped

- **Found by:** A model tester of owners.
- **Symptom:** With `--date-format %Y%m%d%H%M`, the evening's file was "already loaded": 50 rows instead of 100.
- **Cause:** Fingerprints cover a mapped time only if it has a colon, and equal digests made a file a prefix before its keys were
  compared.
- **Fix:** With such a format, the bytes must confirm the prefix. Changing the fingerprints was rejected, because
  `skip-identical` would then add again every row that was stored earlier.
- **Test:** `times_without_a_colon_distinguish_files` failed before.
- **Cost:** One more pass over such a file.

A second tester found that `keep` then stored a grown file with a footer twice. The bytes are now consulted only if there is a key
(`grown_file_with_times_without_a_colon_adds_only_its_new_rows`). Without one, such times are still ignored.

[New fingerprints](fingerprint-omits-content.md) cover them, so all this now applies only to the loads of earlier releases.
