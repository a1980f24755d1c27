# The publisher deadlocked with one core

- **Found:** by a model tester of owners. Nothing was published until a restart (`owner/one_core_publisher_deadlock`).
- **Cause:** the publisher awaited a merge, while the only permit went to a backfill that only the publisher polled.
- **Fix:** the backfill is a task of its own.
- **Test:** `publisher_that_awaits_a_merge_does_not_block_a_queued_backfill`.
- **Cost:** none known.
