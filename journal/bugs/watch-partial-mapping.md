# watch used a mapping that was still being written

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 220 rows instead of 120, and a column was dropped.
- **Cause:** Only data files were debounced, and an empty mapping is valid.
- **Fix:** The mapping is debounced too, and each load checks that it has read that version.
- **Test:** `watched_directory_uses_a_changed_mapping_only_after_the_debounce`.
- **Cost:** A change applies after `--debounce`.
