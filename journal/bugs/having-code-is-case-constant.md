# HAVING dropped a code that was also a constant of its CASE key

- **Found by:** a model tester of the clients.
- **Symptom:** with the key `CASE WHEN diagnosis_code = 'E11' THEN 'E11.9' ELSE diagnosis_code END`, `HAVING code IN ('E119', 'i10')`
  returned only `I10`.
- **Cause:** [the earlier fix](having-code-not-normalized.md) compared every constant of the key with the literal as written.
- **Fix:** a constant that is a code in its stored spelling is compared like any other code.
- **Test:** `normalizes_a_code_that_is_also_a_constant_of_its_case_key` failed before.
- **Cost:** none known.
