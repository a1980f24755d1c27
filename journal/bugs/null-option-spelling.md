# --null missed another spelling of its number

- **Found by:** A model tester of data files.
- **Symptom:** The cases `null-option-misses-number` of `files` did not give their expected rows.
- **Cause:** Declarations were compared only as text.
- **Fix:** Numbers and dates also match by value.
- **Test:** `declared_number_or_date_matches_in_any_spelling`.
- **Cost:** With a declaration, each distinct field is parsed twice.

A model tester of owners found that `--null age=000` then also removed a real `0`. A declaration with leading zeros now makes the
plain number an error (`declared_number_with_leading_zeros_does_not_decide_about_the_plain_number`).
