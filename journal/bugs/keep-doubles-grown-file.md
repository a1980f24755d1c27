# keep stored a grown file again

- **Found by:** A model tester of the owner.
- **Symptom:** 1,002 rows became 2,002 (`owner/keep_doubles_grown_file`).
- **Cause:** `keep` skipped the search for an earlier file with which the new one starts.
- **Fix:** Only `--load-id` skips it.
- **Test:** `keep_adds_only_the_new_rows_of_a_grown_file`.
- **Cost:** With `keep`, a file is read twice.
