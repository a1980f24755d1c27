# The time of a basic-format ISO timestamp is ignored (open)

- **Found by:** A model tester of clients.
- **Symptom:** With `--time-zone`, `P1,20250303T163000Z` is skipped as a repeat of `P1,20250303T083000Z`, with the date in the key or
  without a key. A key also ignores the time of `2025-03-03T0830+01:00`, the fraction of `%s%.f`, and `%I%M` without `%p`.
- **Cause:** The date parser accepts every ISO spelling once a zone is set, but the hashes find a time only by its colon.
- **Failed attempt:** The hashes covered these times, and each row was also looked up with its former hash.
  That [counted rows twice](basic-format-hashes-double-rows.md) and was undone before any release.
- **Rejected:** A refusal that asks for `--date-format`. That option changes the hashes, so the overlap would be added again, and
  jobs with a unique unmapped column load rightly without it.
- **Left to try:** A new fingerprint version that each load records, so that every comparison uses the hashes of the stored load.
- **Workaround:** Declare `--date-format %Y%m%dT%H%M%SZ` from the first load (`declared_basic_format_distinguishes_times`).
- **Tests:** `known_issue_key_covers_a_basic_format_time`, `known_issue_field_hash_covers_a_basic_format_time`,
  `known_issue_key_covers_a_unix_time_fraction`, `known_issue_key_covers_a_12_hour_time`.
