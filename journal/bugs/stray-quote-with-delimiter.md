# A stray quote swallowed rows

- **Found by:** A model tester of data files.
- **Symptom:** The cases `stray-quote-with-delimiter` of `files` did not give their expected rows.
- **Cause:** The check needed the first line to look like a row, but a delimiter in its text shifted the fields.
- **Fix:** Any two lines that could be rows, aligned from either end, are an error.
- **Test:** `refuses_a_stray_quote_whatever_the_field_count_of_its_line`.
- **Cost:** More multi-line fields need `--quotes multiline`.
