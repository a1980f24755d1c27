# A masked CSV cell looked like NULL

- **Found by** a model tester of the console.
- **Symptom:** both were empty.
- **Cause:** only the terminal table marked masked cells.
- **Fix:** every CSV has `NA` for a masked cell.
- **Test:** `test_console_csv_distinguishes_masked_from_null`.
- **Cost:** readers other than pandas and R must declare `NA` as missing.
