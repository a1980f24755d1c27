# A footer with valid values is stored (K12)

- **Found by:** A model's reading of the manual.
- **Symptom:** After `K1,2026-03-02,10` and `K2,2026-03-02,20`, the trailer `TRL01,2026-03-05,2` is stored as a claim of 2.00.
- **Cause:** The row fills every column, and each value is valid.
- **Fix:** A last row is refused if its first field is unmapped, starts with a word such as `TRL`, `TRAILER` or `EOF`, and no earlier row's does. `--footer-lines 0`
  stores it. A recovery repeats a load of an earlier release without this rule.
- **Rejected:** A last number that equals the count of earlier rows, which a column of row numbers from 0 always has, and an amount often has in a small file.
  The single letter `T`, which is also a flag, and lower case, since `Trailer` is a kind of housing.
- **Why no complete fix exists:** With `Z99` for `TRL01`, the same bytes are a correct export of three claims, so any rule that refuses the one refuses the other.
- **Cost:** Six comparisons of a prefix for each row.
- **Tests:** `refuses_a_trailer_with_valid_values_until_it_is_declared`, `records_may_have_the_tag_of_a_trailer`,
  `known_issue_footer_that_looks_like_a_record_is_not_stored`.
