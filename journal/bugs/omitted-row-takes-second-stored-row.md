# A row with an exact match took a second stored row

- **Found by:** A model tester of ingest.
- **Symptom:** After a change in the spelling of timestamps, the third file of a rolling export gave 156 rows instead of 144. In another
  case, a keep code stored 10 keys twice.
- **Cause:** Every omitted row was matched by its values with the loads in the old spelling, even if a later load had stored it. The true
  repeat of that old row was then added, or the omitted row became uncertain. The comparison under earlier options had the same mistake.
- **Fix:** A row with an exact match in a comparable load is left out of that comparison. So are a row and a stored row that an earlier
  reading has paired. An exact match is uncertain only if its load can give false matches.
- **Tests:** `row_with_an_exact_match_takes_no_second_stored_row`, `row_with_an_exact_match_is_not_uncertain`,
  `skip_code_stays_valid_for_a_cumulative_file_in_descending_order`, `exact_match_is_certain_although_its_load_can_miss_matches`,
  `stored_row_matches_once_after_a_change_of_both_zone_and_spelling`.
- **Cost:** A file with repeats takes about three more passes for each such comparison, if its source has loads with incomparable timestamps.
- **Open, after [a failed attempt](open-changed-timestamps.md):** An unchanged export needs a keep code if its kinds of timestamp vary between files that share a day
  (`known_issue_export_that_omits_zero_seconds_needs_no_code`).
