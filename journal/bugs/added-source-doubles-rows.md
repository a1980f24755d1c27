# Adding --source to a job doubled its rows

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The changelog's step turned 1,100 into 2,100 (`operator/upgrade_source_double_count`).
- **Cause:** Loads of 0.1.0 counted as the unnamed source, with which no named one is compared.
- **Fix:** They belong to every source. The first file of a named source is also refused if it repeats later records without a
  source.
- **Test:** `rows_belong_to_every_source`, `refuses_a_new_source_that_repeats_records_without_a_source`.
- **Cost:** A second system's rows can need `--repeated-rows keep` where they equal rows of 0.1.0. Renaming a named source still
  starts a new one.

A model tester of owners found that the first fix took another table's rows for corrections if their keys coincided. Rows of 0.1.0
now count only for a source that has all their columns (`source_with_other_columns_repeats_no_row`).

A second tester found that one dropped column then turned the comparison off. A source whose columns are a subset counts too
(`source_with_fewer_columns_repeats_rows`).

A model tester of the operator's tools found that a column without values did not count, so one file of another table was skipped.
Such a file [is now refused](empty-column-doubles-released-rows.md).

The same tester found that `watch` retried a refused file after another had become the source's first, which ended the check. Every
file of a named source is now checked, for the rows that it would add
(`refuses_a_later_file_of_a_source_that_repeats_records_without_a_source`). That costs one more comparison for each file of an owner
that also has loads without a source.

**Open:** A file whose matching keys mostly have other values is added. It can equally be a file of corrections or another table with
the same numbering, and refusing it was the first fix above, which refused ordinary second tables
(`known_issue_refuses_a_file_of_corrections_under_a_new_source`).
