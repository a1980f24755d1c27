# Records that differed only in their row names were skipped as identical

- **Found by:** A model tester of clients.
- **Symptom:** Without a key and with `skip-identical`, two files of R's `write.csv` with identifiers as row names gave 4 rows instead of 6.
- **Cause:** Every unnamed column was taken for row numbers, and omitted from the fingerprints.
- **Fix:** A field other than digits in an unnamed first column changes the low 16 bits of the stored hash, as the spelling of a number does. A row that
  differs only there needs `--uncertain-rows`. It is not simply added, because names such as `east.17` shift with the window. Such a load
  inverts its hash of the column names, so other loads are compared as before. With a skip action, its file is a prefix only of the same bytes.
- **Test:** `row_that_differs_only_in_its_row_name_is_uncertain`, `row_names_neither_hide_nor_suggest_corrections`.
- **Cost:** An overlap needs a code if its row names shift or are removed. A correction is found only if it keeps its row name.
- **Open:** Nothing tells integer identifiers from row numbers, and earlier loads stored no names. The digests of a prefix omit names, so that
  stored ones still match. Without a skip action, requiring the same bytes would refuse grown files that have a footer.
  See `known_issue_compares_integer_identifiers_in_an_unnamed_column` and `known_issue_prefix_must_have_the_same_row_names`.
