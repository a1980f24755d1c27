# Three ways to double rows that remain open

- **Found by:** a model tester of the repairs to ingest. No fix has been tried.
- **A newly filled column:** a profile of 0.1.0 does not record empty columns, so a file with a value in one seems to be another table
  (`known_issue_source_with_a_newly_filled_column_repeats_no_released_key`). The tester suggests a refusal if a matching row is NULL in
  every column that the stored rows lack.
- **A Parquet time of day:** only timestamps are hashed without their unit (`known_issue_time_of_day_is_identical_in_each_parquet_unit`).
- **A split restore:** if the export grows before the command is repeated, its restored start is not recognized. With `keep` and under
  8 restored rows, these are added again (`known_issue_keep_adds_no_short_earlier_version`).
