# Equal rows with a replaced text were added again from the second load on

- **Found by:** A model tester of the upgrade.
- **Symptom:** A cumulative export, newest first, had equal records with 1900-01-01. After a change to `--sentinel-dates null`, it gave 135 rows instead of 130.
- **Cause:** A row that had matched the NULL row of a later load also took a stored row in the earlier reading, so an equal row found none.
- **Fix:** A row with an exact match in another load takes no part in any pass of an earlier reading.
- **Test:** `equal_replaced_rows_match_one_stored_row_each`.
- **Cost:** Further passes over a file that has repeats, and other rows that the earlier options change.
