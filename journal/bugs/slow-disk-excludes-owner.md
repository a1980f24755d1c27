# A slow disk excluded its owner from answers

- **Found by:** A model tester of the [fix of the query log](crash-loses-query-log.md), which caused it.
- **Symptom:** While each write of one owner took 2 s, 19 of 20 answers excluded that owner, with exit code 0.
- **Cause:** The link's task wrote the query log itself, under one mutex and without a timeout. The delays of concurrent requests
  added up, and a blocked link sent no pings.
- **Fix:** A disk thread writes the entries at once. A reply waits for it for at most 40 ms. After a timeout or a write of over 2 ms,
  no reply waits until a write is fast again. A shutdown writes the remaining entries.
- **Test:** `answers_while_a_write_to_the_query_log_blocks`. `reply_waits_40_ms_for_the_query_log_by_default` checks the
  default, and `reply_waits_for_the_query_log_again_after_the_disk_has_recovered` the recovery.
- **Cost:** Two thread switches for each logged request. While the disk is slow, a crash loses the entries that wait for it, and
  queries beyond 16 MiB of such entries are only counted.
