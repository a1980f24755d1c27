# A small difference of scaled counts was not masked

- **Found by:** a model developer.
- **Symptom:** `1.0 * COUNT(*) - COUNT(*) FILTER (WHERE ...)` showed a count below the mask. So did `total + 1000 - part`,
  `1 - part / total`, and `SUM(x) - SUM(x) FILTER (WHERE ...)`, which can be one record's value.
- **Cause:** a list of operators decided whether an operand was still a count, and any other operator ended the check.
- **Fix:** every addition or subtraction is reduced to a common factor times a linear combination of aggregates. Its record count
  is the same combination of their record counts, divided by the greatest coefficient. The list of operators is gone.
- **Rejected, on paper:** masking any formula that reads two close counts would hide ordinary ratios, such as women to men.
  Dividing a value by its derivative misses constant offsets and sums, and hides any small difference of two rates.
- **Test:** `record_count_of_a_difference_does_not_depend_on_its_spelling`: its 19 differences failed before, and its 7 controls
  stay unmasked. `test_masks_a_small_difference_of_converted_counts` has two of the forms, through the proxy.
- **Cost:** like `a - b` before, a scaled difference is masked even if neither filter contains the other: `a / b - 1` for close
  counts, or the difference of two sums over nearly as many records. Addends that are no multiple of one aggregate are ignored,
  so `a * a - b * b` was shown until [a later fix](nonlinear-difference-unmasked.md).
