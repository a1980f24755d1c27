# A crash lost the end of the query log

- **Found by:** A model reviewer of the documented limits.
- **Symptom:** After `kill -9`, `vfq owner queries` lacked queries that had been answered in the last 5 s.
- **Cause:** A task wrote the log from a buffer.
- **Fix:** The thread that answers a request writes its entry first. The buffer, its limit and the task are gone.
- **Test:** `query_is_logged_before_it_is_answered_and_the_wait_blocks_no_runtime_thread`.
- **Cost:** One unsynced write for each lane or proof request. A slow disk then excluded its owner, which was
  [fixed later](bug-slow-disk-excludes-owner.md).
- **Open:** A power failure loses unflushed entries. An `fsync` for each request would block the connection's thread for
  milliseconds, about 60 times a second at peak load (`known_issue_query_log_is_synced_before_an_answer`).
