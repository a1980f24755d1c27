# One key could hold 35 GiB at a coordinator

- **Found by:** A model's review of the design.
- **Symptom:** Incomplete requests on an analyst's 256 connections could exhaust any server's memory. So could open requests and unread
  responses, a registry node's rounds without a checkpoint, and an owner that toggles `SetServing`.
- **Cause:** Every limit applied to one connection, and the last two had none.
- **Fix:** A listener has one ledger for all buffers of its connections, with a limit for each key and one in total. A feed ends
  after 16,384 rounds or 256 MiB without a checkpoint, and an owner's connection after 64 changes in a second.
- **Tests:** `connections_of_one_key_share_a_limit_on_memory`, `large_holders_leave_half_of_the_memory_to_small_ones_and_release_it`,
  `feed_of_rounds_without_a_checkpoint_ends` and `owner_that_toggles_its_serving_state_is_disconnected`.
- **Cost:** A lock whenever a connection's buffers cross a multiple of 64 KiB. The ledger counts encoded bytes, so the allocator's
  spare capacity and decoded copies can double the figure.
