# The end of a time range moved the stored date

- **Found by:** A model tester of the operator's tools.
- **Symptom:** With `--time-zone Europe/Berlin`, `2025-03-03 17:00-18:00` was stored as 2025-03-04.
- **Cause:** [The fix of time ranges](time-range-loses-rows.md) covered hashes, but not values.
- **Fix:** Such a text is an error if its two meanings give different dates.
- **Test:** `refuses_a_possible_time_range_whose_offset_would_change_the_date`.
- **Cost:** Real offsets of another zone in that spelling need `--date-format`.
