# A recovery stored a grown file with a `--load-id` twice

- **Found by:** A model tester of the owner's fixes, in the fix that lets [a grown file restore rows](grown-file-cannot-repair.md).
- **Symptom:** After damage to a load with `--load-id`, repeating its command with the grown file exited with 0, and 140 records
  counted as 240.
- **Cause:** The start of the file filled the gap under a generated identifier. The `--load-id` was still unused, and such a load
  adds every row.
- **Fix:** A load that adds every row fills the gap under its own `--load-id` and stops. It exits with 5 and says how to add the
  later rows.
- **Test:** `grown_file_restores_only_the_rows_of_its_load_id`.
- **Cost:** The later rows need a second command, as they do without damage.
