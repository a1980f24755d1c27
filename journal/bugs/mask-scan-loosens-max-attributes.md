# The scan of a masked sum loosened `max_attributes`

- **Found by:** a model tester of answers.
- **Symptom:** With `max_attributes = 1`, a count by sex could also filter on `death_date <> '1970-01-01'`.
- **Cause:** To admit a mask's count of the rows other than 0, the owner exempted `x <> 0` for any attribute, in any count. No allowed scan gives that count for rows without a patient key.
- **Fix:** Only numeric attributes are exempt, also in patient scans. A count of rows is exempt only if every row has a key, so that the patient scan gives the same count.
- **Tests:** `test_max_attributes_exempts_only_a_count_that_patient_scans_give`, `patients_with_a_value_count_as_its_measure_does`.
- **Cost:** An owner with other rows declines a masked sum of a statement that reaches its limit. Without that scan, the mask would show one amount among zeros under default settings.
