# Zeros hid one amount in a dispersion, and in a sum that was masked later

- **Found by:** a model tester of masks, and a model developer.
- **Symptom:** With 40 zeros and one amount, `STDDEV` was shown under a mask. So was `SUM` in `vfq verify --min-cell-count`, without a patient key.
- **Cause:** Both counted the zeros as contributions.
- **Fix:** A dispersion's histogram has its zeros, and a patient scan counts the other patients. A sum without the mask's scans rests on the
  fewest values that can give it, unless its filter excludes 0. The mask that an earlier file records keeps its meaning.
- **Limits:** `MAX` and other quantiles still count zeros. They are one record's value, whatever the others are.
- **Tests:** `dispersion_rests_on_the_patients_whose_value_is_not_zero`, `later_mask_hides_one_amount_among_zeros`, `test_later_mask_hides_one_unkeyed_amount_among_zeros`.
- **Cost:** One more patient scan for a masked dispersion. A later mask hides most sums of amounts, with a warning.
