# A key with a Unix time that `d04b6dd` stored is added again under a new `--time-zone` (open)

- **Found by:** A model tester of the fixes for times.
- **Symptom:** With `--date-format %s%.f` and the date in the key, a record whose date the new zone moves is added again.
- **Cause:** `d04b6dd` hashed only the date of a time without a colon. Such a key is not looked up on adjacent dates, where it would match other
  records. No fix was tried.
- **Test:** `known_issue_spelled_unix_time_key_matches_after_a_time_zone_is_added`
