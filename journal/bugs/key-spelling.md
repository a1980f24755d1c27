# A key depended on its spelling

- **Found by:** A model tester of the owner.
- **Symptom:** 120 records counted as 330 (`owner/date_key_spelling_doubles_rows`). JSON escapes did the same
  (`owner/json_escape_changes_key`).
- **Cause:** The hash covered the raw bytes of timestamps and JSON strings.
- **Fix:** New keys hash a canonical text. Old loads are searched with the key as written, in its canonical form, and in ten common
  spellings. A hash that matches is certain, so nothing is guessed.
- **Test:** `timestamp_key_matches_in_every_spelling`, `json_key_matches_with_any_escapes_and_spacing`,
  `keys_that_were_hashed_by_spelling_still_match`, `keys_of_both_profile_versions_are_compared`,
  `unmapped_timestamp_key_is_an_instant`.
- **Cost:** Load profiles have version 6, which older programs refuse. A key with a date is hashed up to 16 times. An old key is
  still missed if it returns in another spelling and its own was uncommon, or was stored by 0.1.0.

## What a model tester of owners found in the first fix

- It suspected every new key whose row had the date and values of an old one. That refused ordinary files after the upgrade, and
  `--repeated-rows skip` dropped 100 new records. The ten spellings replace that guess.
- Comparisons were merged by method although their scopes differed, so keys stored after the upgrade could be ignored: 300 rows
  for 250 keys.
- An unmapped timestamp was its written date plus its time in UTC, and a fraction after a comma was dropped. One instant was
  stored twice, and two instants once. A mapped column still has the first fault on a day of 25 hours.

A second tester found that the spellings were tried only on rows with equal values, so a correction counted twice. They are now
looked up as keys, and whole minutes are two more. Each spelling is a pass over the new file, for owners with loads of `d04b6dd`.
