# `%Y-%b-%d` was taken for a format with the day before the month

- **Found by:** A model tester of the fixes for times.
- **Symptom:** With that format and `--time-zone`, `2025-03-04T08:30:00Z` was refused. `1427fc7` loaded it.
- **Cause:** `has_day_after_year` considered only numeric items, so it skipped `%b` and `%B`.
- **Fix:** A month name before the day counts as a month.
- **Test:** `format_with_a_month_name_before_the_day_accepts_an_iso_timestamp`
- **Cost:** None.
