# A placeholder counted as one patient

- **Found by:** A model tester of real files.
- **Symptom:** Records with `UNKNOWN` or sixteen nines became one patient each, without a note.
- **Cause:** Every text except a NULL marker was hashed.
- **Fix:** Such texts are errors until `--null` or `--value` declares them. A short run of nines or zeros, which a sequence can reach, gets a note.
- **Tests:** `placeholder_needs_a_declaration`.
- **Cost:** A job whose files have placeholders needs one more option.
