# A small difference of converted counts was not masked

- **Found by:** a model tester of the clients.
- **Symptom:** a difference of 1 was masked, but showed once an operand had `CAST`, `COALESCE` or a minus sign.
- **Cause:** only a plain count, sum or difference was taken for a count.
- **Fix:** casts, rounding, negation and the branches of `CASE` keep that property.
- **Test:** `test_masks_a_small_difference_of_converted_counts`.
- **Cost:** none.
