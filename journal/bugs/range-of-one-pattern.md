# A range of one pattern counted zero

- **Found by:** a model tester of the fixes to SQL.
- **Symptom:** `diagnosis_code BETWEEN 'E1%' AND 'E1%'` counted 0, where it had been an error.
- **Cause:** a range of one code selects any spelling that release 0.1.0 could store.
- **Fix:** a text with a wildcard is no such spelling, apart from a final `*` or `-`, since real exports have codes such as `G63.2*`.
  The first fix covered only `%`, and a model tester of the clients then showed the same with `_`, `?` and `-`.
- **Test:** `rejects_a_range_of_one_like_pattern`.
- **Cost:** a stored code with another wildcard cannot be selected alone.
