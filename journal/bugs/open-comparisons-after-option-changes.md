# Three side effects of the comparisons with earlier options and releases (open)

- **Found by:** A model tester of those fixes
- **Count:** After a change of `--time-zone`, `skip-equal` counted 14 of 15 records, where `1427fc7` counted all. By reading, one
  stored row matches by its values in the current reading and exactly in the earlier one. The fix that exposed this stays: of 160
  random jobs with equal rows and one option change, 54 were right only with it, 1 only without it, 20 with both, and 85 were
  wrong or refused with both (`known_issue_skip_equal_keeps_every_record_after_a_change_of_zone`).
- **Keep:** A new day can be refused as a version of a file of 0.1.0, because a guessed reading moves it to the previous day. The
  check stays, since without it a whole export was added again (`known_issue_keep_adds_a_new_morning_after_a_released_file`).
- **Skip:** An overlap with over 16 equal rows of 0.1.0 is refused. Their 16 bits lost records when they were trusted
  (`known_issue_skips_an_overlap_with_many_equal_released_rows`).
- **Untried:** A fix of the first two. The tester also saw rows of `d04b6dd` added again after padded text changed its format, or
  `--sentinel-dates` changed. `1427fc7` does the same.
