# A placeholder counted as one patient

- **Found by:** A model tester of real files.
- **Symptom:** Records with `UNKNOWN` or sixteen nines became one patient each, without a note.
- **Cause:** Every text except a NULL marker was hashed.
- **Fix:** Such texts are errors until `--null` or `--value` declares them. A short run of nines or zeros, which a sequence can reach, gets a note.
- **Tests:** `placeholder_needs_a_declaration`.
- **Cost:** A job whose files have placeholders needs one more option.
- **Follow-up:** A model tester of the fix found that it refused a Base64 pseudonym that ends in `/Unk=`, and the repetition of an old load
  with a placeholder. Only a word or a FHIR reference may now precede the slash, and `legacy_recovery_accepts_a_placeholder` covers the second.
