# A column was dropped with only a note (K42)

- **Found by:** A model's reading of the closing notes.
- **Symptom:** `service_date,diagnosis` loaded with exit code 0 and without its diagnoses. Stored rows cannot gain them.
- **Cause:** Without a mapping, only a column that is named like an attribute is stored.
- **Tried and undone:** Refusing every file without a mapping that has an unmapped column outside its key while an attribute has no
  column. That is the only rule that misses nothing, but nearly every export has such a column. It refused 13 of the 68 ingest cases
  that must load, and failed 119 of the crate's 224 tests.
- **Fix:** A column is refused if its name is that of exactly one attribute with words added or omitted, and that attribute has no
  column. The error lists the other columns that `--map` must then name. All 68 cases pass.
- **Tests:** `refuses_to_drop_a_column_whose_name_resembles_an_attribute` and
  `drops_a_column_that_resembles_no_attribute_without_a_column`.
- **Cost:** A job without a mapping whose `date` or `amount` is meant to be dropped needs `--map`.
- **Also undone:** Ignoring final digits in both names, for `DiagnosisCode1`. It took `flag_1` for `flag_0`, in
  `history/announce_during_outage`.
- **Second fix:** A column's final number is ignored only if the attribute's name has none. A sample of each unmapped column is also
  parsed as each base code or category that has no column. It is refused if most distinct values are valid, and either one is
  distinctive (`E11.9`, but not the claim identifier `K701`) or the name has a word such as `ICD`. Requiring all values to be valid
  would let one `999` hide the column.
- **Its tests:** `refuses_to_drop_a_column_whose_values_are_those_of_an_attribute` and
  `drops_identifiers_and_flags_that_are_valid_values_of_an_attribute`.
- **Its cost:** Such a file needs `--map`, also to restore rows that an earlier release stored from it.
- **Open:** Dates, numbers and undotted diagnoses under another name are still only noted
  (`known_issue_refuses_to_drop_a_column_without_a_mapping`). Their values cannot decide: a date of birth is a valid date of service,
  any small count is a valid age, and `P001` is a valid diagnosis code.
