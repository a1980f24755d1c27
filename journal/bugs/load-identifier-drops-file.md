# A known load identifier dropped a different file

- **Found by:** A model tester of the owner, and a model review.
- **Symptom:** Equal bytes of another source (`owner/equal_file_of_other_source_dropped`), and any file with a used `--load-id`,
  were skipped with exit code 0.
- **Cause:** Neither the source nor, with `--load-id`, the rows were compared with the first load.
- **Fix:** Both are compared, the rows in any order, and a difference is refused. Loading the equal file was rejected as a fix:
  renaming a source would make a restarted `watch` store its whole directory again.
- **Test:** `loads_each_file_once_whether_or_not_the_owner_runs`.
- **Cost:** A repeated `--load-id` reads its file. An equal file of another source needs a `--load-id`.
