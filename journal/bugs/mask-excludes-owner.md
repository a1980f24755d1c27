# A mask changed an answer, because an owner declined its scan

- **Found by:** a model tester of the clients.
- **Symptom:** an owner with `max_attributes = 2` answered a sum, but was excluded once the statement had a mask.
- **Cause:** the mask counts the patients who have a value with `attribute IS NOT NULL`, which was one more filtered attribute.
- **Fix:** in a patient scan without a cohort, one such test is a measure, as it is in the scan of the values. So an owner's policy admits the mask's scan wherever it admits that one.
- **Tests:** `patients_with_a_value_count_as_its_measure_does`.
- **Cost:** such an owner also answers `COUNT(DISTINCT patient_id)` with that one further test.
