# Adding `--time-zone` stores the rows of a grown file again (open)

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 100 rows without a key and with a `service_date` such as `2025-02-01T00:30:00Z` load without a zone. The file grows to 150
  rows and loads with `--time-zone America/Los_Angeles`, which moves every date. The owner has 250 rows, and the exit code is 0. A rolling
  export with `skip-identical` gives 200 instead of 150. `d04b6dd` does the same.
  The second file has another name; under the same name, the grown file is refused.
- **Cause (inferred, not traced):** Changed options are recognized only for an unchanged file, and rows are compared only within one stored date.
- **Fix:** None was attempted. Keep `--time-zone` the same for files that repeat stored rows.
- **Test:** `known_issue_refuses_a_grown_file_after_a_change_of_the_time_zone`, which is expected to fail.
