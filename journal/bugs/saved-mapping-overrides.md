# A saved mapping overrode the file or the flags

- **Found by:** A model tester of data files.
- **Symptom:** The cases `saved-separator-overrides-delimiter`, `map-flag-discards-saved-columns` of `files` did not give their
  expected rows.
- **Cause:** A saved separator applied to any delimiter, one `--map` ended the mapping by name, and a saved `--value` won over
  `--null`.
- **Fix:** A saved separator that is unusual for the delimiter makes no digit group without evidence. Flags amend only their own
  attribute.
- **Test:** `saved_separator_does_not_decide_against_the_delimiter`, `flags_amend_a_saved_mapping`.
- **Cost:** An older mapping for such a pair needs `delimiter`.
