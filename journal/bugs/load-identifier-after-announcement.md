# A repeated `--load-id` refused its own file after an announcement

- **Found by:** A model tester of the operator's tools, in the fix of [another bug](load-identifier-drops-file.md).
- **Symptom:** Exit code 2, which during a recovery tells the owner to start again.
- **Cause:** A column that had been unmapped now supplied an attribute, so the file gave other hashes.
- **Fix:** Before refusing, `ingest` reads the file again without the announced attributes that the first load lacked.
- **Test:** `load_id_matches_its_file_after_one_of_its_columns_is_announced`.
- **Cost:** One more read. A pipe cannot be read again, and is still refused.
