# An owner answered queries that it could not log

- **Found by:** A model reviewer of the documented limits.
- **Symptom:** With a full or failing disk, 16 MiB of waiting entries, or a scan larger than half of the log, the owner answered and only counted the request.
- **Cause:** The writer dropped entries, so that the log could never exclude an owner.
- **Fix:** A failed write keeps its entries, and is repeated every 200 ms. While a write or a sync fails, or 16 MiB wait, the owner declines lanes and row proofs
  before it evaluates them. Requests that were already in progress are kept beyond that limit. A large scan gets a file of its own.
- **Tests:** `owner_declines_requests_while_its_query_log_cannot_be_written`, `owner_declines_requests_while_too_many_entries_wait_for_the_disk`,
  `scan_that_exceeds_the_size_of_the_query_log_is_logged`.
- **Cost:** One more lock of a mutex for each lane. An owner with a full disk is now excluded, and listed, until it has space or its log is turned off.
- **Limit:** No reply waits for a sync, since [that excluded healthy owners](crash-loses-query-log.md). A power failure still loses the last second, and a stop
  loses the entries that the disk has not taken.
- **Regression:** The first fix reported `declined`, which a query at a pin takes for a disclosure limit, so it ended with exit code 3. A model tester of the fix found that. The reason is now transient, and the owner is not ready.
