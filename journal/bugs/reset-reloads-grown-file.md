# After a reset, `keep` stored a grown file again

- **Found by:** A model tester of the operator's tools, in the fix of [the opposite bug](reset-hides-lost-rows.md).
- **Symptom:** After damage to another file's rows and a reset, 300 records counted as 500.
- **Cause:** A renumbered load that had skipped rows was no prefix of any file. Without a key, `keep` compares nothing else.
- **Fix:** Under `keep`, that load is a prefix, and only those of its rows that equal no stored row are added.
- **Test:** `keep_adds_exactly_the_rows_of_a_grown_file_that_a_reset_gave_up`.
- **Cost:** It caused [another bug](reset-omits-rows-equal-to-other-file.md).
