# An undotted bound with a letter gave a wrong count

- **Found by:** a model tester of the clients.
- **Symptom:** `BETWEEN 'I21A1' AND 'I21A9'` counted 0 of 5 rows, although `= 'I21A1'` counted them.
- **Cause:** only a bound with a digit after its category was refused, so that `<= 'E11Z'` works. Other texts were compared with dotted codes.
- **Fix:** every undotted code is refused, unless only `Z` follows its category. Earlier saved answers keep their meaning.
  A tester of the fix then counted 0 for `BETWEEN 'C91Z' AND 'C91Z'`, a real code, so a single `Z` is accepted only with `<=` and `>`.
- **Test:** `rejects_an_undotted_bound_with_a_letter_after_the_category`.
- **Cost:** such a bound needs its dot.
