# A comma as delimiter made `1.250` a decimal

- **Found by:** A model reviewer of the documented limits.
- **Symptom:** An amount of 1,250 that was written as `1.250` was stored as 1.25.
- **Cause:** Without other evidence, a comma-delimited file was assumed to have decimal points.
- **Fix:** The assumption is gone. It remains for attributes with three decimal places, where nearly every value has that form.
- **Test:** `refuses_an_ambiguous_number_in_a_comma_delimited_file`.
- **Cost:** A file in which every fraction has exactly three digits, and lies between 1 and 1,000, needs `--decimal-separator`.
  A saved mapping already has it.
