# A mask's count of nonzero values exceeded limits that its statement met

- **Found by:** a model tester of earlier repairs.
- **Symptom:** A masked `SUM(age) WHERE age < 3` lost owners with `allow_single_age = false`, and failed on a single day. A mask on two
  means with a `NOT NULL` test of one lost owners with `max_attributes`.
- **Cause:** The count always summed its attribute, and a sum of the ages 1 and 2 narrows to a single age. In the second case the
  statement had used the one exemption that the mask's test needed.
- **Fix:** The count has the measure only if it reads the attribute for nothing else. A scan of rows is exempt only if each measure has such a test.
- **Rejected:** Exempting every such test lets a count of patients filter on any number of attributes.
- **Tests:** `test_mask_changes_no_value_or_owner_under_disclosure_limits`.
- **Cost:** The second statement counts its test without a mask too, as in the last release.
