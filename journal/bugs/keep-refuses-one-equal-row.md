# `keep` refused a file for one equal row

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A file of 2 rows and one of 200 shared only their first row, and the later one was refused.
- **Cause:** [The tolerance for an incomplete last line](damaged-csv-changes-count.md) applied to the second row too.
- **Fix:** It applies from the third row, and to a second row without its line break, which a profile now records.
- **A wrong first try:** Without that exception, a file that was cut in its second row was added again.
- **Tests:** `keep_adds_a_file_that_shares_only_its_first_row`, `keep_adds_no_version_of_a_file_with_an_incomplete_second_row`.
- **Cost:** A complete file of 3 rows that shares the first 2 is still refused. So is one of 2 rows without a last line break that shares the first.
