# Subtotals and headings without a known label were stored

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A report with `,,,145` under each group gave 22 rows and twice its sum. `Ward 1,,,` and `Page 1 of 2,,,` counted as
  records, as did a total in the first row.
- **Cause:** Sums were compared only in labelled rows and in the last one.
- **Fix:** Rows are summed by their empty columns, and a file is refused if a sparse kind holds the sum of the others. The first
  fix followed the groups from the start. A second tester showed that one NULL, or subtotals above their groups, defeated that,
  and that it refused 5 of 3,608 small valid files. A row without a mapped field is refused if none of its fields is like a
  record's. So is a first row that alone lacks dates and codes, and another common column.
  Comparing counts instead of mean magnitudes refused 33 of that tester's valid files, most of them with reversals.
- **Test:** `tests/ingest/reports.rs`. An older test expected `Printed on 1 May,,` between records to be stored, and now expects
  the refusal.
- **Cost:** That generator still has 4 refused files, of 6 to 15 rows.
  A third tester showed another: 150 fills of 30 days, and 50 of 90 days without a store. With a key of one column, only nearly empty rows are now checked.
  Other such records need `--totals-rows keep`. A heading that resembles the values of its column still cannot be told from a
  record.
