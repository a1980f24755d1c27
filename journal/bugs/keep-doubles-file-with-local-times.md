# `keep` adds a grown file again after its UTC times became local

- **Found by:** A model tester of the ingest fixes.
- **Symptom:** With `--time-zone` and `--repeated-rows keep`, a cumulative export changed from UTC to local times without an offset.
  The count was 250 instead of 150.
- **Cause:** No row of the new file has the bytes or the hash of a stored one, so the file is not taken for another version.
- **Fix:** If a load's timestamps cannot be compared with the file's, the search for another version compares values alone, as it does for other columns.
- **Test:** `keep_adds_no_grown_file_whose_times_became_local`.
- **Cost:** Restoring a load that was doubled in this way needs an unused `--load-id`.
