# The time of a basic-format ISO timestamp was ignored

- **Found by:** A model tester of clients.
- **Symptom:** With `--time-zone`, `P1,20250303T163000Z` was skipped as a repeat of `P1,20250303T083000Z`, with the date in the key or
  without a key. A key also ignored the time of `2025-03-03T0830+01:00`, the fraction of `%s%.f`, and `%I%M` without `%p`.
- **Cause:** The date parser accepts every ISO spelling once a zone is set, but the hashes found a time only by its colon.
- **Fix:** The hashes cover these times. Each row is also looked up with its former hash, so stored rows still match. A time that
  could equal a former hash, such as midnight, is hashed with a suffix. Otherwise it would match every later time of its date.
- **Tests:** `basic_format_times_distinguish_records`, `basic_format_key_matches_its_extended_format`,
  `key_covers_a_unix_time_fraction_and_a_12_hour_time`, `basic_format_time_matches_a_row_that_was_stored_without_it`.
- **Rejected:** A refusal that asks for `--date-format`. That option changes the hashes, so the overlap would be added again, and
  jobs with a unique unmapped column load rightly without it.
- **Still open:** A row that was stored without its time, or with a bare date, matches any such time of its date
  (`known_issue_basic_format_time_differs_from_a_stored_bare_date`). To make that match uncertain, loads would have to record
  whether they hashed the time. That was not attempted.
- **Cost:**
  - A basic-format midnight no longer matches its bare date in a later file (`known_issue_basic_format_midnight_matches_its_bare_date`).
    Both have one stored hash otherwise, which loses the later records of that date without any change of spelling.
  - The digests of such files have changed. Without a key and an action, a grown file under another name is refused once after the upgrade.
    With `keep`, it is added again if its spelling and its `--time-zone` also change in that load. That was refused before.
  - From reading the code: so is a repeated `--load-id` of an earlier release. Former hashes are not searched for corrections without
    a key, nor after a key column is mapped late. A third date in a key keeps its former hash.
  - Such a key has three more lookups.
