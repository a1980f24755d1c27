# `keep` added a grown file again although it started with the stored bytes

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A file gained 2 records while `--totals-rows skip` newly omitted 3 rows: 205 rows instead of 105. A file with `\n\r` line
  breaks was no prefix after a change of its mapping.
- **Cause:** Row counts were compared before bytes. And `has_prefix` tested the hash only around `\n`.
- **Fix:** The bytes decide whatever the row counts are, and the hash is tested around `\r` too.
- **Tests:** `keep_adds_no_grown_file_that_has_fewer_rows`, `byte_prefix_is_found_with_every_line_break`.
- **Cost:** A file with fewer rows than its predecessor is hashed again (not measured). Restoring a load that was doubled in this way needs
  an unused `--load-id`.
