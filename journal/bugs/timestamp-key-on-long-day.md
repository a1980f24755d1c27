# Two timestamp keys on a day of 25 hours counted as one

- **Found by:** A model tester of owners.
- **Symptom:** `00:30-04:00` and `23:30-05:00` of 2 November 2025 were one key, so a record was skipped.
- **Cause:** A mapped timestamp was hashed as its stored date and its time of day in UTC, without its date in UTC. With
  `--time-zone`, midnight in UTC also equalled the previous bare date.
- **Fix:** The hash includes the number of days from the stored date to the date in UTC. Hashes of earlier releases cover the written
  text, and are searched as before.
- **Test:** `mapped_timestamp_keys_differ_on_a_day_of_25_hours`.
- **Cost:** With `--time-zone`, each such key is converted once more. If the result depends on the order of day and month, the file
  needs `--date-order`, since keys are hashed before that order is inferred. Such keys hash differently than in earlier builds
  with the unreleased profile version 6.
