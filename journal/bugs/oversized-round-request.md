# An oversized statement closed all connections of its session

**Found by:** A model tester of load.

**Symptom:** In `stress/oversized_request_closes_session_links`, other users of the proxy stalled for 10 s, and `vfq query` exited
with 5 or 1.

**Cause:** The client sent requests above the limits of the registry and of a frame.

**Fix:** It checks both before it sends, and fails with exit code 2. A view scan above 1 MiB moves to a round.

**Tests:** `scans_above_the_request_limit_are_a_usage_error`, `sets_of_owners_count_against_the_size_of_a_frame`.

**Cost:** None.
