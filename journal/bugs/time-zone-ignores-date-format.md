# `--time-zone` bypassed the declared date format

- **Found by:** A model tester of clients
- **Symptom:** With `%Y-%d-%m %H:%M:%S%:z`, 3 April was stored as 4 March.
- **Cause:** With a zone, a text that is a valid ISO timestamp was read as one before the format was tried.
- **Fix:** No text is read as ISO under a format that starts with the year and the day. The first fix compared both readings, and
  a model tester found that a text which fails the format was still read as ISO.
- **Test:** `declared_format_decides_a_timestamp_that_resembles_iso`
- **Cost:** A misread record that returns is added again, as [for declared months](declared-text-replaces-other-values.md).
