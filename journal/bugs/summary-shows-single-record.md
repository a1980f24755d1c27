# A summary for third parties showed the keys of a single record

- **Found by:** a model tester of the contracts.
- **Symptom:** a summary had no mask by default. With one, it kept a row with one record's diagnosis, age and sex.
- **Cause:** it copied the analyst's table, whose keys are never masked.
- **Fix:** a summary needs a threshold and statements that counted patients. It omits a row whose values are all masked, or whose group is small, as beside a count of 0.
- **Tests:** `mask_counts_patients_without_changing_the_owners_or_the_level`.
- **Cost:** an answer that was saved without a mask in a network with patient keys must be queried again.
