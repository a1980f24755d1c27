# `age_1` was dropped once `age_group` was announced

- **Found by:** A model tester of the fixes for unmapped columns
- **Symptom:** Without a mapping, the file loaded with NULL ages. `1427fc7` refused it.
- **Cause:** Ignoring the number related the name to two attributes, and only one related attribute is an error.
- **Fix:** The name is checked with its number, and then without it.
- **Test:** `refuses_a_numbered_column_beside_another_attribute_with_that_word`
- **Cost:** None known.
- **Open:** The same tester found that codes inside a JSON object or array are not sampled. No fix was tried
  (`known_issue_refuses_to_drop_codes_in_a_json_object`).
