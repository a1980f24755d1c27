# A retained skip code dropped new records of later files

- **Found by:** A model tester of ingest.
- **Symptom:** A job kept its `--uncertain-rows skip-…`. Two later files of the same day had only new records, and added none: 12 rows instead of 24.
- **Cause:** The code covered only the cause and the last matched stored row. Any row with that row's values gave the same code.
- **Fix:** Both codes also cover the values, unmapped fields and keys of all rows in question, in any order.
- **Test:** `code_applies_only_to_the_rows_of_its_error`. Two tests asserted that a code covers the rest of a rolling overlap, and now expect another error.
- **Cost:** A rolling export needs a code for each file until its overlap ends. Each code takes one more pass over the file.
