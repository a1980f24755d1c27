# Subtotals and headings without a known label were stored

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A report with `,,,145` under each group gave 22 rows and twice its sum. `Ward 1,,,` and `Page 1 of 2,,,` counted as
  records, as did a total in the first row.
- **Cause:** Sums were compared only in labelled rows and in the last one.
- **Fix:** A file is refused if rows hold the sums of their groups and are NULL where the groups are not. Arithmetic alone would
  refuse records such as 10, 20, 30. A row without a mapped field is refused if it has a phrase with a digit in a column where no
  record has one. So is a first row that alone lacks dates and codes, and another common column.
- **Test:** `tests/ingest/reports.rs`. An older test expected `Printed on 1 May,,` between records to be stored, and now expects
  the refusal.
- **Cost:** Such records need `--totals-rows keep`. A heading such as `Cardiology,,,` in a column of names still cannot be told
  from a record.
