# Changes of an export that still add its records again

A model developer ran seeded jobs of three exports on real processes, with 23 spellings of the date, with and without a key and a zone.
Over half of the jobs change their spelling after the first export.

| First export stored by | Later ones by | Right | Refused | Wrong |
| --- | --- | --- | --- | --- |
| `b899c76` | `1427fc7` | 1,151 | 181 | 468 |
| `b899c76` | The fixes | 1,173 | 286 | 341 |
| `1427fc7` | `1427fc7` | 1,260 | 351 | 189 |
| `1427fc7` | The fixes | 1,281 | 383 | 136 |
| The fixes | The fixes | 1,281 | 391 | 128 |

With the fixes, no job in these rows is wrong unless its spelling changes. In 19 refused jobs of the last row, the printed codes gave a wrong count. Each had
a time in UTC that lacked either its `Z` or a `--time-zone`.

## Failed attempts

| Test, after `known_issue_` | What was built | Result |
| --- | --- | --- |
| `export_that_omits_zero_seconds_needs_no_code` | Files can be compared if they share the kind with seconds, or the one without | Of 200 jobs, 7 were no longer refused, and 28 became wrong: a spreadsheet had cut off the seconds of the old rows, and new rows had theirs |
| `released_key_matches_after_a_change_of_an_option` | Loads of `d04b6dd` are also searched with the other order of day and month | It found the change, but refused an unchanged daily job on 1 to 6 July, since 7 January to 7 June were stored |
| `time_matches_after_it_loses_its_zone_name` | A name such as `PDT` has the kind of an offset that is hashed as text | Of 200 jobs, 27 were refused instead of wrong, and 12 instead of right. Those include unchanged jobs with a key, whose earlier loads recorded local times |

## Cases that the stored hashes cannot decide

| Test, after `known_issue_` | Reason |
| --- | --- |
| `key_matches_after_its_time_loses_its_seconds` | A second record of that minute with equal values gives the same file, and a key declares it new |
| `local_time_matches_its_instant_without_a_time_zone` | Without a zone, a second record seven hours later gives the same file. At a site in UTC it is one |
| `key_that_was_hashed_in_an_uncommon_spelling_matches` | Only a keyed hash of the text is stored, so a spelling is found only by trying it, and JSON escapes alone give 2^n for n characters. [Refusing by values instead](key-spelling.md) was built, and refused ordinary files |
| `codes_with_more_trailing_zeros_never_collide` | The two rows have equal values and equal stored hashes, so no lookup separates them. A refusal would stop every overlap that has `1.50` |

## Not attempted

`key_matches_after_its_year_moves_before_its_time`: the year after a time is hashed as a zone. Stored keys depend on that, so a fix needs a second
encoding of keys. A key's time without colons has no kind either.
