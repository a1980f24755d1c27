# Padded and impossible literals counted zero

- **Found by** model testers of files and answers: `files/padded_literal_counts_zero`, `answers/impossible_literal_counts_zero`.
- **Symptom:** `= 'Cardiology '` and `age = 200` gave 0.
- **Cause:** only some types were trimmed or checked against their domain.
- **Fix:** literals of attributes are trimmed, and equality checks range and scale.
- **Test:** `normalizes_literals_as_ingest_does`, `rejects_ambiguous_and_impossible_literals_except_in_saved_answers_of_version_2`.
- **Cost:** `age <> 200` is an error too.
