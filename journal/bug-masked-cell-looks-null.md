# A masked CSV cell looked like NULL

- **Found by** a model tester of the console.
- **Symptom:** both were empty.
- **Cause:** only the terminal table marked masked cells.
- **Fix:** every CSV has `*` for a masked cell.
- **Test:** `test_console_csv_distinguishes_masked_from_null`.
- **Cost:** a reader must declare `*` as missing, or it reads such a column as text.
