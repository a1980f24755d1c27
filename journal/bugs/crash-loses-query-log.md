# A crash lost the end of the query log

- **Found by:** A model reviewer of the documented limits.
- **Symptom:** After `kill -9`, `vfq owner queries` lacked queries that had been answered in the last 5 s.
- **Cause:** A task wrote the log from a buffer.
- **Fix:** The thread that answers a request writes its entry first. The buffer, its limit and the task are gone.
- **Test:** `query_is_logged_before_it_is_answered_and_the_wait_blocks_no_runtime_thread`.
- **Cost:** One unsynced write for each lane or proof request. A slow disk then excluded its owner, which was
  [fixed later](slow-disk-excludes-owner.md).
- **Later:** A power failure lost unflushed entries. [A periodic sync](../owner-data-plane.md) now bounds that to about a second.
- **Tried and undone:** An `fsync` after each record, for which replies waited without a timeout. In a network of 24 owners, one had
  a slow `fsync`. At 10 ms, the median query still took 0.10 s. At 500 ms it took 1.0 s, and at 3 s, 6 of 6 answers excluded that owner,
  with exit code 0. Without the change, the median stayed at 0.1 s and none excluded it. Any timeout loses entries again, so a reply
  cannot be both durable and independent of the disk. A complete answer was preferred.
