# The leader admitted more work than clients wait for

**Found by:** A model tester of load.

**Symptom:** In `stress/leader_admits_too_much_work`, 10 of 24 costly queries and a small one failed after 10 s.

**Cause:** A request counted as at most 1/32 of a queue, and waited without a limit. Analysts' first requests were served in order
of arrival, whatever their cost.

**Fix:** The leader refuses a request that has waited 4 s behind other analysts, or 9.5 s behind its own analyst. Counting the whole
estimate was rejected: estimates were three times too high here, so it would refuse bursts that are served in time. The queue is
ordered by virtual finish time, so a small request passes costly ones. It was then answered after 0.3 s.

**Tests:** `costly_requests_are_listed_or_refused_in_time_and_a_small_one_passes_them` and
`one_analysts_costly_batch_waits_as_long_as_its_client`.

**Open:** A lane leaves the window after 2 s without answers, so the leader admits a least rate. With 500 owners and the servers on
two shared cores, and 150 queries a second from unlimited clients, 14% took 10 to 21 s and 7% failed for coverage.
`known_issue_admits_no_more_than_very_slow_owners_serve` shows it.

**Failed attempt:** A longer fixed timeout would refuse queries whenever half of the owners are offline. So a prototype used twice the
latency of the last answered lane, from 2 to 10 s. It ran only in the tests' model. For owners that serve 100 requests in 10 s, it
admitted 207 instead of 550, but the test still failed, and the longest latency stayed at 14.5 s. With unlimited owners and a
constant latency of 3.8 s, as behind a slow registry, it refused 8 of 1,200 requests at 20 a second, all of which are otherwise listed.
Coordinators also give up a silent owner's result after at most 4 s, so a real leader would see fewer long latencies than the model's.

**Cost:** Requests that waited 4 to 10 s behind other analysts were answered, and are now refused.
