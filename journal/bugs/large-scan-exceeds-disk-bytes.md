# Large scans took an owner beyond `disk_bytes`

- **Found by:** A model tester of [the fix for unlogged queries](unlogged-query-is-answered.md), whose regression it was.
- **Symptom:** With `disk_bytes` of 1 MiB, two queries with 20,000 literals left a query log of 400 KB. Its share is 128 KiB.
- **Cause:** A scan that exceeded one of the log's two files got a file of its own, whatever its size.
- **Fix:** An owner with `disk_bytes` declines a scan that one file cannot hold, and logs the request without it. Deleting the other file instead
  would still exceed the limit by one scan, and the next request would delete that scan's record.
- **Test:** `scan_that_exceeds_the_share_of_disk_bytes_is_declined`.
- **Cost:** Such an owner is excluded, and listed, from those queries. Without `disk_bytes`, a large scan can still exceed `query_log_bytes`.
