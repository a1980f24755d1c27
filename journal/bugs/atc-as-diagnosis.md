# An ATC code loaded as a diagnosis

- **Found by:** A model tester of data files.
- **Symptom:** It was stored with exit code 0.
- **Cause:** `A10BA02` has the syntax of an ICD-10 code without its point.
- **Fix:** The pattern of a full ATC code is refused.
- **Test:** `refuses_codes_that_may_have_lost_digits_or_belong_to_another_system`.
- **Cost:** Shorter ATC codes still pass.
