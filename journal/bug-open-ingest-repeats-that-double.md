# Three open cases in which repeated rows are added again

A model tester of the fixes to ingest found them. `d04b6dd` doubles these rows too. No fix was tried, for lack of time.

| Symptom | Cause | Untested fix | Test, after `known_issue_` |
| --- | --- | --- | --- |
| Under a local `--time-zone`, mapped UTC times gain or lose their `Z`: 166 rows instead of 150 | With `Z` the local date is stored, and without it the written one | Also compare the file with shifted dates. Only the error's advice and the docs have changed | `mapped_utc_time_matches_after_it_gains_its_z` |
| With `keep`, a grown file gains fewer records than `--totals-rows skip` newly omits: 205 instead of 105 | `PrefixFinder::finish` compares row counts before bytes | Drop that condition | `keep_adds_no_grown_file_that_has_fewer_rows` |
| Without a key, a mapped timestamp changes to or from a non-ISO spelling: 200 instead of 150 | `canonicalize_content` knows only ISO | Use `canonicalize_time`, which changes fingerprints | `mapped_time_matches_in_a_non_iso_spelling_without_a_key` |
