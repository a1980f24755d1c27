# A sentinel in UTC or without a day doubled its row of 0.1.0

- **Found by:** A model tester of the upgrade.
- **Symptom:** With `--time-zone America/Chicago` and a new `--sentinel-dates null`, an overlap with `1970-01-01T00:00:00Z` gave 160 rows instead of 150.
  So did one with `1900-01`.
- **Cause:** 0.1.0 stored the local date of a sentinel, but the lookup had the written date. A month before 1970 was rounded to its second day.
- **Fix:** A month is rounded down. With a zone, a further reading converts the sentinels. The one with written dates remains for a job that has gained its zone.
- **Test:** `finds_a_released_sentinel_that_is_a_month_or_was_converted`.
- **Cost:** One more reading of a file that has a replaced field and a `--time-zone`.
