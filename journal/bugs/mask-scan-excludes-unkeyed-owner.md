# A masked sum excluded an owner with unkeyed rows, or with none

- **Found by:** a model tester of earlier repairs.
- **Symptom:** An owner with `max_attributes = 1` answered a sum by sex, but declined it with a mask.
- **Cause:** The mask's count of the values other than 0 filters on their attribute, and was exempt only if the owner had rows, all with a key.
- **Fix:** That scan also sums the attribute, and a sum may skip its own zeros. A plain count with that test is no longer exempt anywhere.
- **Rejected:** Planning again without the scan for owners that decline it needs a second round, and a list of owners in the saved plan.
- **Tests:** `test_mask_excludes_no_owner_with_unkeyed_rows_or_without_rows`, `test_max_attributes_exempts_no_filter_of_a_plain_count`.
- **Cost:** An analyst who may sum an attribute can also learn how many of its values are 0, now at owners without a patient key too.
