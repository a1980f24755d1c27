# The console's mask was lowered or ignored

- **Found by:** A model tester of the clients.
- **Symptom:** Scrolling lowered the mask from 11 to 6, and the mask 10.5 gave an unmasked CSV.
- **Cause:** The wheel steps a focused number input, and an invalid value was ignored.
- **Fix:** The wheel removes the focus. An invalid value is rounded up, and can only raise the mask.
- **Test:** `test_console_mask_ignores_the_wheel`, `test_console_fractional_mask_applies_to_the_csv` in
  `tests/test_proxy_consistency.py`.
- **Cost:** None.
