# `40,-` was stored as -40.00

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Three German amounts summed to -1,227.50 instead of 1,252.50, without a note.
- **Cause:** Any trailing dash was a sign.
- **Fix:** A dash directly after the decimal separator means whole units.
- **Test:** `dash_after_the_decimal_separator_means_whole_units`.
- **Cost:** An export that writes -40 as `40.-` is misread. None is known.
