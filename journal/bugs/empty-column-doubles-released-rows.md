# A source with an empty column doubled rows of 0.1.0

- **Found by:** A model tester of [an earlier fix](added-source-doubles-rows.md).
- **Symptom:** A keyed export that kept an empty column and dropped another stored 50 rows instead of 30.
- **Cause:** A profile of 0.1.0 omits empty columns, so the column counted as proof of another table. Ignoring it had dropped another
  table's rows before. Both cases have the same profile and the same file.
- **Fix:** If only empty columns decide, and rows that would be added match, the file is refused. `--map` with the filled columns
  declares the same table, and `--repeated-rows keep` another.
- **Test:** `refuses_matching_rows_of_a_source_whose_only_other_column_is_empty`.
- **Cost:** One more comparison for such a file. Another table's file that matches needs the flag.
