# Rows around a header were dropped, shifted or counted

- **Found by:** A model tester of data files.
- **Symptom:** The cases `records-skipped-as-title-rows`, `header-without-row-name-column`, `repeated-title-row-counted`,
  `repeated-header-with-bom` of `files` did not give their expected rows.
- **Cause:** Every row above the best header was a title, every surplus empty field was a trailing delimiter, and a repeated
  header had to match exactly and to have no title.
- **Fix:** A valid record above the header, rows that are also valid when shifted past a row number, and a title before a repeated
  header are refused. A repeated header can differ in case or have a byte order mark.
- **Test:** `refuses_records_above_the_header`, `refuses_a_header_that_omits_the_row_names`,
  `refuses_a_title_before_a_repeated_header`, `skips_a_repeated_header_with_a_byte_order_mark_or_in_another_case`.
- **Cost:** A file that is valid in both alignments needs a delimiter added to its header.
