# `skip` dropped new records that had the values of over 16 rows of 0.1.0

- **Found by:** A model tester of the upgrade.
- **Symptom:** 0.1.0 had loaded 100 vaccinations of one day with a `dose_number`. The unchanged job skipped all of a file with 50 of them and 50 new ones.
- **Cause:** The fix of [the 16-bit comparison](released-fingerprint-drops-records.md) excluded such groups from exact matches. `skip` took the
  lack of identical rows to mean that the rows with stored values were the declared repeats.
- **Fix:** A match by values with a row of such a group counts as possibly identical, so `skip` refuses the file.
- **Test:** `skip_refuses_rows_with_the_values_of_many_released_rows`.
- **Cost:** `skip` also refuses such an overlap if all its rows are repeats. `skip-equal` loads it.
