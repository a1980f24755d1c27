# A nonlinear multiple of a small difference was not masked

- **Found by:** a model developer, as the remainder of [the scaled differences](scaled-difference-unmasked.md).
- **Symptom:** `a * a - b * b` and `b / (a + b) - c / (b + a)` were shown although the difference in them was below the mask.
- **Cause:** an addend that was no multiple of one aggregate was ignored.
- **Fix:** one conservative rule for what the linear reduction cannot represent. A nonlinear difference that repeats an aggregate
  rests on the smallest difference between any two of its counts, including its inner sums.
- **Rejected, on paper:** without the condition on repetition, the rule would hide `a / n - c / m` and the difference of two
  averages whenever the groups have similar sizes. Testing whether the formula vanishes when two counts are equal is exact for
  pairs, but takes cubic time for each row and misses constant offsets.
- **Test:** `test_masks_a_small_difference_of_converted_counts` failed before.
  `record_count_of_a_difference_does_not_depend_on_its_spelling` has 8 more forms.
- **Cost:** `a / (a + b) - c / (c + d)` is masked if any two of its six counts are close, although it reveals no difference.
- **Later:** [differences of more counts](expanded-difference-unmasked.md) are masked too.
