# After an erasure and a reset, a compaction made an honest owner overdue

- **Found by:** A model tester of the core.
- **Symptom:** The owner could not certify a period, because "the rows of version 9 have been erased". A pin of that version failed too.
- **Cause:** After a reset, a root can hold erased rows as NULL, with pending retractions. The owner took such a root for erased as soon as a
  later one had purged them, although it could still encode it.
- **Fix:** A version counts as erased only if one of its live rows is, or if its encoding no longer matches.
- **Test:** `roots_with_rows_that_were_erased_before_a_reset_outlive_a_compaction`.
- **Cost:** The owner may encode a version of its own history before it refuses that as erased.
