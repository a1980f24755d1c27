# No action loaded a new code `250.10` beside a stored `250.1`

- **Found by:** A model tester of ingest.
- **Symptom:** A rolling export was refused. `skip-equal` gave 149 rows and `keep` 200, instead of 150, so it could not be restored either.
- **Cause:** No action skipped identical rows and added respelled ones. A respelled row could also take the stored row of a later
  identical one.
- **Fix:** The flag `--repeated-rows skip-identical` with a `--load-id` adds them. Identical rows are matched in an earlier pass.
- **Rejected:** With `skip-identical` alone as the override, every such job would double its overlap when CSV becomes Parquet.
- **Tests:** `keep_code_adds_the_respelled_rows_of_only_one_file`, `identical_row_is_matched_before_an_earlier_respelled_row`.
- **Cost:** One more pass over a file that may have such a row.
- **Since then:** [A code](constant-flags-decide-uncertain-rows.md) has replaced those flags, which a job could always pass.
