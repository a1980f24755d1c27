# Rows of `d04b6dd` with a boolean or a decimal were added again

- **Found by:** A model tester of clients
- **Symptom:** After the upgrade, an unchanged job without a key doubled its overlap if an unmapped column held `true` or `12.50`:
  300 rows instead of 200. Corrections of such rows were added instead of refused.
- **Cause:** The current field hashes encode the spelling of such fields. The earlier hashes were computed separately only if the
  sums of the fields differed, which that encoding does not change.
- **Fix:** They are also computed for a batch with such a field.
- **Test:** `released_rows_with_a_boolean_or_a_decimal_still_match`
- **Cost:** A second hash of each row in those batches.
