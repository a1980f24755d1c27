# An expanded multiple of a difference of three counts was not masked

- **Found by:** a model developer, as the remainder of [the nonlinear differences](nonlinear-difference-unmasked.md).
- **Symptom:** `a*a - b*b - 2*b*c - c*c` was shown although its factor `a - b - c` was 3.
- **Cause:** only pairs of counts, and the sums that the formula computes, were compared.
- **Fix:** Newton's method goes from the actual counts to the nearest zero of the formula. The signs of the gradient there name a
  difference, which counts only if the formula also vanishes at an unrelated point where that difference is 0.
- **Rejected, on paper:** trying every signed combination takes exponential time. Masking whatever is within a few records of 0
  would hide any two similar rates.
- **Tests:** `masks_an_expanded_difference_of_three_counts` and `masks_any_expansion_of_a_positive_multiple_of_a_difference` (200
  shuffled expansions with up to six counts) failed before.
- **Cost:** up to 32 evaluations with their gradients for each sum of such a formula in each returned row. In a test build,
  20,000 rows of `a / (a + b) - c / (c + d)` took 0.05 to 0.15 s longer than with `+`.
- **Limit:** the search finds the nearest zero, so it can miss the difference if the other factor is also within a few records of 0.
