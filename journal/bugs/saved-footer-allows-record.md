# A saved footer dropped a record in two more cases

- **Found by:** A model tester of the operator's tools, in [an earlier fix](saved-footer-drops-record.md).
- **Symptom:** After a first file that ended with `Printed on 31 Jan 2026,,,`, each file without a footer lost its last record. So did
  any such file whose last record had a description like `Total knee replacement`.
- **Cause:** The lenient test for a record, which suits the refusal, also made `--save-mapping` write `allow_record_as_footer`. And
  every totals phrase counted as a label, even one that the reader takes for a record elsewhere.
- **Fix:** The permission needs a valid record with several fields. A row is plainly a footer if none of its mapped values is valid
  and it lacks a column that all records have. A phrase beside a date or a code is no label.
- **Tests:** `saved_mapping_of_a_file_with_a_text_footer_omits_no_record`, `saved_footer_omits_no_record_with_a_totals_phrase`.
- **Cost:** A footer between those two kinds refuses later files until the mapping has the permission.
- **Open:** A last record is still omitted if it has a wrong number of fields, or has both an empty field and an identifier without
  a digit. Real trailers such as `TRL,2026-03-05,,12` have exactly those shapes, so refusing them would refuse files that load
  rightly (`known_issue_saved_footer_omits_no_record_that_resembles_a_trailer`).
- **Later:** A saved `footer_lines` no longer omits a valid row with a date or a code, and `--save-mapping` writes a pattern for such a trailer.
  A last row without any date or code is still omitted. No program can tell it from `TRL,,,3`, and undeclared it would be refused as a footer.
