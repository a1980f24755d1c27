# --date-format guessed digits and centuries

- **Found by:** A model tester of data files.
- **Symptom:** The cases `date-format-missing-leading-zero`, `two-digit-year-in-future` of `files` did not give their expected
  rows.
- **Cause:** The library accepts short numbers, and reads `%y` as up to 2069.
- **Fix:** Unseparated numbers need their full width, and a `%y` over five years ahead is refused.
- **Test:** `refuses_dates_whose_digits_or_century_are_unknown`.
- **Cost:** Distant dates need four-digit years.
