# Records that differ only in their row names are skipped as identical

- **Found by:** A model tester of clients.
- **Symptom:** Without a key and with `skip-identical`, two files of R's `write.csv` with identifiers as row names gave 4 rows instead of 6.
- **Cause:** Every unnamed column is taken for row numbers, and omitted from the fingerprints.
- **Failed attempt:** A field other than digits in an unnamed first column changed the low 16 bits of the stored hash, so that a row that
  differed only there needed `--uncertain-rows`. A model tester found that ordinary files then fared worse, and it was undone before any release:
  - Names such as `east.17` shift with the window. A correction then counted twice (110 rows instead of a refusal), and `skip` dropped
    new records (140 rows instead of 150).
  - The 16 bits collide. Two disjoint files of 1,000 rows were refused as corrections, and 4% of 5,000 new records were still skipped.
  - The names changed which of two equal rows is skipped, so a load of `b899c76` could not be restored.
- **Open:** Nothing in a file tells identifiers from positions, and a stored row has one hash, which cannot serve both. The manual says
  to name such a column. See `known_issue_compares_identifiers_in_an_unnamed_column`.
- **Test:** `shifted_row_name_does_not_hide_a_correction`, `shifted_row_names_do_not_hide_identical_rows` and
  `distinct_row_names_do_not_suggest_corrections` fail with that attempt.
