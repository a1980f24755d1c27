# Records that differ only in texts with the same declared value are skipped as identical

- **Found by:** A model tester of clients.
- **Symptom:** With `--value payer=Aetna=commercial --value payer=Cigna=commercial`, no key and `skip-identical`, a Cigna row was skipped as
  identical to an Aetna row: 3 rows instead of 4.
- **Cause:** A mapped field is compared only by its stored value. `--null` and `--round` merge texts too.
- **Failed attempt:** A replaced text changed the low bits of the stored hash, as the spelling of a number does. That refused this file. But corrections are
  found by the same hash, so a payer corrected from `Aetna` to `medicare` was then stored as a second record. A fix needs a second hash for each
  row, and could not cover stored rows.
- **Test:** `known_issue_compares_texts_that_have_the_same_value`. `refuses_a_correction_of_a_text_that_has_a_declared_value` failed with the attempt.
- **Status:** Open. A key tells such records apart.
