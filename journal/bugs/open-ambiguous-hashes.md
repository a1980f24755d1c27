# Three cases that the stored hashes cannot decide

Model testers of ingest found them. None is fixed.

| Symptom | Why it stays | Test, after `known_issue_` |
| --- | --- | --- |
| In a column with both kinds, `18:00Z` is skipped as a stored local `18:00` | Files with `17:00Z, 18:00` and with `17:00, 18:00Z` gave equal rows, hashes and profiles. So a refusal would also stop every true overlap of such a job | `local_time_differs_from_that_time_in_utc` |
| A row with `1.500` is skipped as identical to one with `1.50` | The spelling has 16 bits of the hash, and 15 of a million such pairs had equal hashes. More bits need a third fingerprint version | `codes_with_more_trailing_zeros_never_collide` |
| A key such as `08:30-06:00` is refused once `--date-format` is removed | It may then be a range. A lookup by value would take `08:00-10:00` for a stored `18:00`, and lose that record. The error's code now gives the right count | `key_matches_after_its_date_format_is_removed` |
