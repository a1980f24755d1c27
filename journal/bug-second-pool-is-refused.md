# A second pool of connections made the client refuse half of two sweeps

**Found by:** A model tester of the fix for saturated clients.

**Symptom:** In `second_pool_refuses_running_sweep`, two pools of 32 connections started 4 s apart, and 498 of 950 statements were
refused. None would have waited over 5 s.

**Cause:** Any growth later than 3 s after the first wait counted as overload. Pools replace a refused statement at once, which
sustained the refusals.

**Fix:** Growth after 2 s without a new peak is a new batch, unless the expected wait exceeds 60 s. Refusals begin only at an
expected wait above 5 s.

**Tests:** `later_pools_of_clients_are_not_refused` fails without the fix.
`slowly_growing_load_is_refused_before_the_default_timeout` checks its limit.

**Cost:** A load just above capacity can wait about 60 s before it is refused. A pool that grows without a pause for over 3 s, to a
wait above 5 s, still looks like overload: `known_issue_pool_that_starts_gradually_is_not_refused`.
