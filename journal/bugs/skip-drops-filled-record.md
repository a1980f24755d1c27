# `--totals-rows skip` dropped a record with the value `Total`

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A record whose unmapped `extent` was `Total` was omitted with a note.
- **Cause:** The flag omitted every row with a plain label.
- **Fix:** A row with a date or a code and no empty field is omitted only if it holds a sum, and is otherwise an error.
- **Test:** `skips_a_row_that_fills_every_column_only_if_it_holds_a_sum`.
- **Cost:** Such subtotals must be removed from the file if no mapped column is summed.
