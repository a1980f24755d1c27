# A similar name was taken for the declared one

- **Found by:** A model tester of data files.
- **Symptom:** The cases `key-includes-similar-column`, `json-missing-key-takes-similar-key`, `fhir-absent-primitive` of `files`
  did not give their expected rows.
- **Cause:** Every similar column joined the key, and each JSON object was matched separately.
- **Fix:** An exact name excludes similar ones, and a leading underscore is significant. A JSON key that occurs beside a column
  cannot replace it in another object.
- **Test:** `key_excludes_columns_with_similar_names`, `similar_json_key_does_not_replace_a_missing_one`.
- **Cost:** A column `_age` needs `--map`.
