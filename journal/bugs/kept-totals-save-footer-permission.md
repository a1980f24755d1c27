# `--totals-rows keep` saved the permission to omit a record

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A mapping that was saved with that option and `--footer-lines 1` omitted the last record of a later file without a footer.
- **Cause:** That option computes no shapes, so any footer with valid values counted as a record. An error message advised both options together.
- **Fix:** The permission is saved only if a shape shows a record. The message offers the options as alternatives.
- **Test:** `kept_totals_rows_save_no_permission_to_omit_a_record`.
- **Cost:** A job that needs both options, and whose footer has valid values, must pass `--footer-lines` or set the permission itself.
