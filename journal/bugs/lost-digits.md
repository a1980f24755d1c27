# Keys and codes lost digits

- **Found by:** A model tester of data files.
- **Symptom:** The cases `key-rounded-by-double`, `parquet-list-column-not-compared`, `code_from_double_loses_digits` of `files`
  did not give their expected rows.
- **Cause:** Large floats, `4.4054006E7` and decimals without their trailing zeros passed as exact. List columns were left out of
  keys.
- **Fix:** They are refused as keys or codes.
- **Test:** `refuses_keys_that_cannot_be_compared_exactly`, `refuses_codes_that_may_have_lost_digits_or_belong_to_another_system`.
- **Cost:** Such columns must be exported as text.
