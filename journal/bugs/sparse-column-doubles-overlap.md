# A changed column with some empty fields doubled the overlap

- **Found by:** A model tester of clients.
- **Symptom:** Without a key and with a saved `skip-identical`, an export grew from 150 to 200 rows and gained, lost or renamed a column that
  was empty in 10% of them. The owner then had 335 rows.
- **Cause:** One exact match counted as evidence that two files had the same columns. That served the files of 0.1.0, whose column names are
  unknown, and JSON with optional keys. But an empty field hashes like a missing column.
- **Fix:** Only the recorded names show that the columns are equal. The other rows with stored values need `--uncertain-rows`, because
  `keep` would add the identical rows too. A mapped key that a JSON file lacks is NULL, and so is no change.
- **Test:** `exact_match_does_not_make_changed_columns_comparable`, `json_without_a_mapped_key_has_comparable_columns`.
- **Cost:** A new record needs a code if it has the values of a stored row that its file does not repeat, and that row came from 0.1.0 or
  from a JSON file with other unmapped keys. Without an identical row, such a file was already refused.
- **Open:** A model tester found that this refuses some files of an unchanged rolling job with an optional JSON key. A profile has one hash
  of all names, which cannot tell that from a renamed or added key. See `known_issue_compares_json_files_with_an_optional_key`.
