# Timestamp keys of `d04b6dd` needed several times the memory

- **Found by:** A model tester of the operator's tools, in [an earlier fix](key-spelling.md).
- **Symptom:** An overlapping export of 5 million rows needed 911 MiB, and one of 25 million 4.6 GB.
- **Cause:** A key that lacks a spelling keeps its written hash, so the comparison for that spelling held nearly all stored rows again.
- **Fix:** It looks up only the keys that it changes. The same 5 million rows need 622 MiB, against 519 MiB without old keys.
- **Test:** `other_spellings_read_no_stored_key_that_returns_as_it_was_written`.
- **Cost:** None. Each spelling still reads the file once, so such a load takes about three times as long as without old keys.
