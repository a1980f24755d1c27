# `keep` doubled a grown file after an attribute was redefined

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 250 rows instead of 150, if the grown file had another name, and an attribute was retired and announced again or a `--null` was added.
- **Cause:** The values differed, and a prefix of bytes was sought only in the load with the same name.
- **Fix:** With `keep` and no key, it is also sought in the latest load of each of the source's layouts.
- **Test:** `keep_finds_a_renamed_grown_file_whose_column_has_another_attribute`.
- **Cost:** Such a load hashes the start of its file once for each layout whose latest file has no more rows.
