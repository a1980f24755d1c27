# A time without colons after an ISO date added its row again

- **Found by:** A model tester of ingest.
- **Symptom:** Without a key, the overlap was added again when `2025-01-15T12:30:15Z` became `2025-01-15T123015+0000`, with or without a
  change of `--time-zone`.
- **Cause:** A text that starts with an ISO date was taken for an ISO timestamp. It has no colon, so it got no kind, and no conflict.
- **Fix:** It has the kind of other non-ISO times, so its rows are [uncertain](constant-flags-decide-uncertain-rows.md).
- **Test:** `time_matches_after_it_loses_its_colons`.
- **Cost:** After such a change, a new record with the values of a stored row that the file lacks needs a code. In 1 of 1,800 seeded
  jobs, that refused a file which loaded rightly before. Earlier loads still have no kind.
