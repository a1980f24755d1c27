# `--time-zone` bypassed the declared date format

- **Found by:** A model tester of clients
- **Symptom:** With `%Y-%d-%m %H:%M:%S%:z`, 3 April was stored as 4 March.
- **Cause:** With a zone, a text that is a valid ISO timestamp was read as one before the format was tried.
- **Fix:** The format decides wherever it gives another written date.
- **Test:** `declared_format_decides_a_timestamp_that_resembles_iso`
- **Cost:** Up to two more parses of each distinct ISO timestamp under a format and a zone.
