# A new `--null` doubled the rows of 0.1.0 in a group of over 16

- **Found by:** A model tester of the upgrade.
- **Symptom:** 60 rows of 0.1.0 had the same `store_no` and `days_supply` 99, 20 on each day. With `--null days_supply=99`, an overlap gave 200 rows instead of 160.
- **Cause:** The fix of [the 16-bit comparison](released-fingerprint-drops-records.md) excluded such groups from exact matches, which are the only
  ones in most earlier readings.
- **Fix:** Each earlier reading compares the 16 bits of those rows in a last pass. Its matches are uncertain. Values alone would not do, because
  every later row with a placeholder for its date would then be uncertain.
- **Test:** `replaced_row_is_uncertain_among_many_released_rows`.
- **Cost:** A new row with the values of a group of N rows is uncertain by chance, with a probability of N in 65,536.
