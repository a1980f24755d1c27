# --null missed another spelling of its number

- **Found by:** A model tester of data files.
- **Symptom:** The cases `null-option-misses-number` of `files` did not give their expected rows.
- **Cause:** Declarations were compared only as text.
- **Fix:** Numbers and dates also match by value.
- **Test:** `declared_number_or_date_matches_in_any_spelling`.
- **Cost:** With a declaration, each distinct field is parsed twice.
