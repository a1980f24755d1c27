# A JSON path through another type gave NULL

- **Found by:** A model tester of data files.
- **Symptom:** The cases `json-path-through-other-shape` of `files` did not give their expected rows.
- **Cause:** A step that did not fit its value selected nothing.
- **Fix:** It is refused, unless the value is null or empty.
- **Test:** `refuses_a_json_path_through_a_value_of_another_type`.
- **Cost:** Such files must be rewritten.
