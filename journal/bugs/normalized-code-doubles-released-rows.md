# A code that is now normalized doubled its row of 0.1.0

- **Found by:** A model tester of the operator's tools.
- **Symptom:** With `skip-identical`, an unchanged export of 150 records gave 160 rows. The repeated ones had codes such as `I10X` and `G63.2*`.
- **Cause:** Stored values were normalized for the lookup, but the stored fingerprint covers them as 0.1.0 spelled them.
- **Fix:** A row's fingerprint is also computed with each spelling in which its values are stored.
- **Test:** `row_with_a_normalized_code_is_identical_to_its_released_row`.
- **Cost:** Each batch holds 16 more bytes for each row that has unmapped fields, or 32 if any is respelled.
