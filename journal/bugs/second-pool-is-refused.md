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

**Failed attempt:** With a tolerated wait of 7 or 9 s, that pool still got under 800 of its 2,000 answers. With 10 s it got all, but
queries under overload then took 9.8 s, which fails `excess_load_is_refused_in_time_and_the_capacity_is_used`.

**Why no rule fixes it:** At a capacity of 10 queries a second, a pool that gains 10 clients a second sends 20 a second: 10 first
queries and 10 replacements. Until the pool stops growing or a query is refused, the window sees the same as under a permanent load of
20 a second. A rule that bounds the wait under that load first refuses at some time, and so refuses every pool that grows for longer.
