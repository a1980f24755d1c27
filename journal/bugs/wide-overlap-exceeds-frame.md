# A wide overlapping export could never be loaded

- **Found:** by a model tester of owners. It always exited with 5 (`owner/wide_overlap_exceeds_control_frame`).
- **Cause:** a response had a fixed number of rows, and exceeded the frame limit with about 105 sparse attributes.
- **Fix:** the number of rows follows from the limit and the number of attributes.
- **Test:** `wide_sparse_rows_are_read_in_responses_that_fit_a_frame`.
- **Cost:** more requests for wide rows (not measured).
