# A grown file lost new records if its earlier bytes gave fewer rows

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A file with 3 stored subtotals grew, and was loaded with `--totals-rows skip`. Its first 3 new records were omitted.
- **Cause:** A prefix that was found by its bytes covered the stored number of rows, not the rows that those bytes now give.
- **Fix:** The prefix ends at the last row that starts inside its bytes. A bare `\r` counts as a line there, as in a row's position.
- **Tests:** `byte_prefix_with_fewer_rows_omits_no_new_record`, `bare_carriage_return_does_not_shorten_a_byte_prefix`.
- **Cost:** Such a prefix takes one more pass, one more hash of its bytes and 8 bytes for each row. A shorter one takes a binary search
  with one hash for each step.
