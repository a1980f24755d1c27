# `40,-` was stored as -40.00

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Three German amounts summed to -1,227.50 instead of 1,252.50, without a note.
- **Cause:** Any trailing dash was a sign.
- **Fix:** A hyphen directly after the decimal separator is refused. The first fix read it as whole units, and a second tester
  showed an export with trailing signs and without trailing zeros, in which `40.-` is negative.
- **Test:** `refuses_a_hyphen_after_the_decimal_separator`.
- **Cost:** Both kinds of export must change.
