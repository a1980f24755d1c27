# A range of one pattern counted zero

- **Found by:** a model tester of the fixes to SQL.
- **Symptom:** `diagnosis_code BETWEEN 'E1%' AND 'E1%'` counted 0, where it had been an error.
- **Cause:** a range of one code selects any spelling that release 0.1.0 could store.
- **Fix:** a text with `%` is no such spelling. `*`, `?` and `_` still are, since real exports have codes such as `G63.2*`.
- **Test:** `rejects_a_range_of_one_like_pattern`.
- **Cost:** a stored code with `%` cannot be selected alone.
