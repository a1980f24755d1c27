# Invalid UTF-8 gave a count of 0

- **Found by:** A model tester of the clients.
- **Symptom:** `clients/invalid_utf8_counts_zero` gave 0 instead of 40.
- **Cause:** `pgwire` replaces invalid bytes.
- **Fix:** The raw `Query` and `Parse` messages are checked, and fail with `22021`.
- **Test:** `test_rejects_invalid_utf8` in `tests/test_proxy_consistency.py`.
- **Cost:** Invalid bytes in a comment are refused too.
