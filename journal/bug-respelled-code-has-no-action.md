# No action loaded a new code `250.10` beside a stored `250.1`

- **Found by:** A model tester of ingest.
- **Symptom:** A rolling export was refused. `skip-equal` gave 149 rows and `keep` 200, instead of 150, so it could not be restored either.
- **Cause:** No action skipped identical rows and added respelled ones. A respelled row could also take the stored row of a later
  identical one.
- **Fix:** The flag `--repeated-rows skip-identical` with a `--load-id` adds them. Identical rows are matched in an earlier pass.
- **Rejected:** With `skip-identical` alone as the override, every such job would double its overlap when CSV becomes Parquet.
- **Tests:** `load_id_with_skip_identical_adds_a_code_that_is_equal_as_a_number`, `identical_row_is_matched_before_an_earlier_respelled_row`.
- **Cost:** One more pass over a file that may have such a row.
- **Open:** A job that always passes both flags adds respelled repeats, as `d04b6dd` did
  (`known_issue_job_with_load_ids_refuses_a_respelled_number`). A separate override would need a new option.
