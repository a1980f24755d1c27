# A key depended on its spelling

- **Found by:** A model tester of the owner.
- **Symptom:** 120 records counted as 330 (`owner/date_key_spelling_doubles_rows`). JSON escapes did the same
  (`owner/json_escape_changes_key`).
- **Cause:** The hash covered the raw bytes of timestamps and JSON strings.
- **Fix:** New keys hash a canonical text. Each row is also hashed in the old way, and old loads are searched with both hashes. A
  stored hash does not reveal its spelling, so if the key has a date or a noncanonical spelling, a row that has the date and
  values of an unmatched old row is refused.
- **Test:** `timestamp_key_matches_in_every_spelling`, `json_key_matches_with_any_escapes_and_spacing`,
  `keys_that_were_hashed_by_spelling_still_match`.
- **Cost:** Load profiles have version 6, which older programs refuse. A key is hashed 2 to 8 times. A new record that equals an
  old one of its date can need `--repeated-rows keep`. An old key without a date that was stored with escapes is still missed if
  it returns without any.
