# A footer with valid values is stored (K12)

- **Found by:** A model's reading of the manual.
- **Symptom:** After `K1,2026-03-02,10` and `K2,2026-03-02,20`, the trailer `TRL01,2026-03-05,2` is stored as a claim of 2.00.
- **Cause:** The row fills every column, and each value is valid.
- **Why no fix exists:** The same bytes are a correct export of three claims, so any rule that refuses the one refuses the other.
  What marks this example also occurs in records: an identifier with a new prefix, and a last number that equals the count of
  earlier rows, as a column of row numbers from 0 always has. A trailer that leaves a column empty, has a label or holds a column's sum
  is refused already.
- **Test:** `footer_with_valid_values_is_a_record_unless_it_is_declared`.
