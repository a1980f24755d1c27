# `owner loads` omitted a file that added no row

- **Found:** by a model tester of owners. Taking back another file then lost its records (`owner/loads_omits_repeated_file`).
- **Cause:** a load without rows left no record.
- **Fix:** `rows` records it once for each content and name, and the list shows it with 0 rows.
- **Test:** `loads_lists_a_file_that_added_no_row_once`.
- **Cost:** a new record type, and control protocol 5.
