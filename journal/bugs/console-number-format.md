# The console altered numbers and dates

- **Found by:** A model tester of the clients.
- **Symptom:** 1679893.35 was shown as 1,679,890, and a date as 2,017-01-01.
- **Cause:** Floats had 6 significant digits, and every column except keys had separators.
- **Fix:** Numbers keep all digits, and only numbers get separators.
- **Test:** `test_console_shows_floats_and_dates_exactly` in `tests/test_proxy_consistency.py`.
- **Cost:** An average without `ROUND` shows up to 17 digits.
