# A footer with valid values is stored (K12)

- **Found by:** A model's reading of the manual.
- **Symptom:** After `K1,2026-03-02,10` and `K2,2026-03-02,20`, the trailer `TRL01,2026-03-05,2` is stored as a claim of 2.00.
- **Cause:** The row fills every column, and each value is valid.
- **Fix:** The last row below a header is refused if its whole first field is a tag such as `TRL01` or `EOF`, unless an earlier row has that word or the previous one has that
  form. `--footer-lines 0` stores it. A recovery repeats a load of an earlier release without this rule.
- **First attempt:** It compared only a prefix, and only once for each file. A model tester showed that it refused the random identifier `FTR7Q2ZX`, and missed a trailer
  that was the only row, preceded a repeated header or `EOF`, or was in the patient column.
- **Rejected:** A last number that equals the count of earlier rows, which a column of row numbers from 0 always has, and an amount often has in a small file.
  The single letter `T`, which is also a flag, and lower case, since `Trailer` is a kind of housing.
- **Why no complete fix exists:** With `Z99` for `TRL01`, the same bytes are a correct export of three claims, so any rule that refuses the one refuses the other.
- **Cost:** Each row's first field is classified. A file of one record with such an identifier needs `--footer-lines 0`.
- **Tests:** `refuses_a_trailer_with_valid_values_until_it_is_declared`, `refuses_a_trailer_at_the_end_of_each_concatenated_file`, `records_may_have_the_tag_of_a_trailer`,
  `known_issue_footer_that_looks_like_a_record_is_not_stored`.

An exception for a tag with the lengths of the previous row's field stored `TRL` after `DTL` rows, which is the usual layout. A model tester found that, and the exception is deleted.
