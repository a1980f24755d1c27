# 16 bits of a fingerprint of 0.1.0 made different records identical

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 0.1.0 had loaded 6,000 vaccinations with a `patient_id`. After the upgrade, `skip-identical` added 5,748 of 6,000 other patients.
- **Cause:** For a file with identifiers, 0.1.0 stored 48 bits for those and 16 bits for the whole row. Only the 16 were compared, among all
  stored rows with equal values.
- **Fix:** The reader infers the identifiers as 0.1.0 did. If their names have the recorded hash, all 64 bits are compared. 16 bits decide
  only among at most 16 stored rows that agree in everything else that can be computed. Among more, the columns cannot be compared.
- **Test:** `other_patients_are_not_identical_to_a_released_row`, `sixteen_bits_decide_only_among_few_released_rows`.
- **Cost:** An overlap with more than 16 such rows is refused even if it has no new row. That takes an identifier that many records share, or
  an `--id-column` of 0.1.0 that the job has dropped. If new records have those values too, the overlap must be removed from the file.
- **Open:** Up to one in 4,096 new rows with the values and the identifiers of a stored row is still skipped. The stored bits cannot show
  more, and to distrust all of them would refuse every overlap with such a file. Test:
  `known_issue_row_with_a_released_identifier_is_never_identical_by_chance`.
