# Shifted zeros hid a small group in an outer aggregate

- **Found by:** a model tester of earlier repairs.
- **Symptom:** If `s` was 0 in all large groups, `STDDEV_POP(s + 1)` or `AVG(1 - rate)` showed one patient's value, although `SUM(s)` was masked.
- **Cause:** Only cells that were 0 themselves were left out of the contributors.
- **Fix:** A trace records whether its value is computed from an aggregate that is 0. Such a value hides no other.
- **Limits:** If every group of `SUM(a + b)` has a zero addend, the groups still hide each other, so that a column of zeros masks no total.
- **Tests:** `shifted_zeros_hide_no_small_group`.
- **Cost:** An outer aggregate of a formula is also masked if the formula reads a 0 in each large group, and a small group exists.
