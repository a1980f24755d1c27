# A job's constant flags answered errors that it never saw

- **Found by:** Model testers of the fixes to ingest.
- **Symptom:** With `--repeated-rows skip-identical` and a `--load-id` on every file, `12.50` becoming `12.5` gave 200 rows instead of 150.
  With a constant skip action and `--changed-rows skip`, an export that swapped day and month lost 10 of 320.
- **Cause:** Each ambiguous match had its own combination of existing flags as an override. Nothing tells a flag for one file from a constant one.
- **Fix:** One rule replaces them. The error prints two codes for the new `--uncertain-rows`. Both are keyed hashes of the cause and the
  last matched stored row, and the code that adds rows also covers the owner's row count. A mapping can hold them.
- **Rejected, without code:** A code from the file's bytes fails for a live pipe, and would be needed every night of a rolling overlap.
  A special `--load-id` would be another hidden override.
- **Tests:** `job_with_load_ids_refuses_a_respelled_number`, `constant_flags_keep_new_records_in_another_date_order`,
  `keep_code_adds_the_respelled_rows_of_only_one_file`, `only_a_code_equates_a_mapped_midnight_with_its_instant_in_utc`.
- **Cost:** A new option. A job whose constant flags happened to be right is refused until it has a code. One code decides all rows of its
  error, so a mix of repeats and new records needs an edited file.
- **Since then:** A code also [covers the contents of its rows](retained-skip-code-drops-new-rows.md).
