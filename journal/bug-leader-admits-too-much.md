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
two shared cores, and 150 queries a second from unlimited clients, 14% took 10 to 21 s and 7% failed for coverage. A longer timeout
was not tried: it would refuse queries whenever half of the owners are offline.
`known_issue_admits_no_more_than_very_slow_owners_serve` shows it.

**Cost:** Requests that waited 4 to 10 s behind other analysts were answered, and are now refused.
