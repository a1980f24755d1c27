# The patient key merged two people and split one

- **Found by:** A model tester of the documented contracts, and one of real files.
- **Symptom:** Identifiers that differ in case were one patient if they came in two files, so an opt-out deleted both. `999 000 0018` and
  `9990000018`, or three forms of a FHIR reference, were several, so an opt-out left rows.
- **Cause:** Only the reader compared spellings, within one file, and only those with one key.
- **Fix:** The owner stores keyed hashes of each identifier's case and bare form, and a guard compares every load with them
  ([design](../opt-outs-and-spellings.md)).
- **Tests:** `other_case_of_a_held_patient_needs_a_confirmation`, `other_form_of_a_held_patient_needs_a_confirmation`,
  `opt_out_holds_in_any_spelling_until_it_is_lifted`.
- **Cost:** 19 bytes for each identifier that is not a number, and the times in the design. Sources that spell one person in two cases need
  `ignore_patient_case`.
