# A column of midnights that gained or lost its `Z` was added again

- **Found by:** A model tester of ingest.
- **Symptom:** In Los Angeles, `2025-03-01T00:00:00Z` is 28 February, so it was added beside a stored `2025-03-01T00:00:00` or `2025-03-01`.
- **Cause:** Only a conflict of kinds made a load read its file in UTC, and a midnight without an offset has no kind.
- **Fix:** If a mapped date has a written midnight, those readings also cover the loads where one side has times in UTC and the other no kind.
  A match is [uncertain](constant-flags-decide-uncertain-rows.md). Nothing new is stored.
- **Test:** `mapped_midnight_matches_after_it_gains_its_z`.
- **Cost:** Under a local zone, a file with a midnight lists all loads once, and makes at least four more passes if such a load exists.
- **Open:** A bare date after a midnight with `Z` (`known_issue_utc_midnight_matches_its_bare_date`): no reading converts a date without a time.
  Without a key, `b899c76` recorded no kind for a midnight with `Z`, so its loss is still missed there.
  For the same reason, an unchanged job with `skip-equal` needs a code for a new midnight with `Z` whose written date and values equal a row
  of that release, as a model tester found (`known_issue_adds_a_utc_midnight_before_a_released_one`). Its profile equals that of
  midnights without `Z`, so omitting such loads would bring the doubled rows back.
