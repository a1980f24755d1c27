# A catalog query stalled the proxy, or took gigabytes

- **Found by:** A model tester of the contracts with libraries.
- **Symptom:** A regular expression ran for minutes, ignored cancellation and blocked other connections. A query of 374 bytes took 700 MB.
- **Cause:** SQLite ran on the connection's task, and only its instructions were limited.
- **Fix:** [Four workers](../proxy-catalogs.md#time-and-memory) with limits on time, memory and the result's size. `Parse` no longer runs the query.
- **Tests:** `tests/test_proxy_catalog_limits.py`.
- **Cost:** A pattern can have 256 bytes for `LIKE`, and 32 KiB once compiled for `~`.
