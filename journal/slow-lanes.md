# The bytes of a slow lane, and slow servers

## Problem

[At full size](where-the-time-goes.md), one slow machine gave a lane 61 to 169 entries and an answer 1.2 to 3.6 MB instead of 0.3. Those bytes saturated
the coordinators, so lateness fed itself. A coordinator that lost half of its time kept its owners.

Unless stated otherwise, the figures are from virtual time, without processor costs: 240 owners, 8 coordinators and 60 statements a second, in one run each.

```sh
cargo test --all-features -p vfq-sim --test simulation -- --ignored slow_machines --nocapture
```

## Bytes

A tenth of the owners reply up to 552 ms late. Without that, an answer has 8 entries and 14 kB.

| Variant | Entries | kB | p50, p99 in ms |
| --- | --- | --- | --- |
| Before | 43 | 424 | 720, 771 |
| Each coordinator sends each link between checkpoints once, with the changes below | 28 | 105 | 674, 698 |
| That, but further entries do not wait for expected replies | 40 | 146 | 726, 759 |
| That, but entries keep the owners that the other coordinator has logged | 29 | 108 | 672, 697 |
| A log proof links only the last three checkpoints (chosen) | 29 | 82 | 682, 714 |

**The cause was quadratic:** each log proof linked every earlier checkpoint of its round. Statuses, the first suspect, had 5 kB. Sending each link once still costs the
number of coordinators times that of checkpoints. Three links need no state, since each checkpoint is linked by a later entry. A gap costs a round trip, and 1 of 240 answers had one.
Leaving out the checkpoints of repeated results raised that to 27, because a client can count either copy. A request for a few owners still gets every link.

Statuses do dominate when most owners are overdue. With 4,000 owners on four cores, which answered nothing, a query got 250 statuses of 500 kB in all. Three rules address that.
Tests cover each, but their gains were not measured:

- A retry got a new status, which showed further owners to retry. Now it gets none while an entry is pending, and a long status then waits for the heartbeat.
- One analyst's retry sent repeated blocks to all askers of the lane. They now go only to those that retry.
- After 1 s without results, a client asked for every owner again. It now waits up to 3 s while most coordinators send statuses.

## Slow servers

One party is paused half of the time, for up to 100 ms at once. Without a fault, the p50 and p99 are 118 and 145 ms.

| Slow party | Before | After | Change |
| --- | --- | --- | --- |
| A follower | 131, 216 | 112, 139 | Coordinators followed random nodes, so an answer waited for the slowest node instead of a majority. They follow the leader |
| A coordinator | 159, 254 | 123, 230 | The takeover counts from the first entry instead of the last, and from the majority's time. A second coordinator submits each request, and one that has sent an update is asked for the round after 25 ms |

The coordinator's three changes were not measured apart. Omitting logged owners accounts for 10 ms of its p50. In [the earlier cases](slow-parties.md#a-slow-coordinator)
of a coordinator that is always slow, the p99 fell from 230 to 338 ms to 145 ms.

## A stalled owner beside slow ones

At full size, answers came about 140 ms after their lanes' last entries. One cause is that each late result restarted the grace period of every late owner, and by arithmetic some stalled owner is listed
in 40% of the lanes. Now a result does not restart it for an owner that has been late 0.25 s longer. With 128 owners, 8 slow ones and one such owner, the p50 fell from 924 to 549 ms.
One of those ten answers takes 1,058 ms with either rule, for a reason that was not found. The share of the 140 ms was not measured.

## A saturated leader

At 1,000 statements a second, the full-size cluster collapsed. Requests and entries share a connection, so a leader that cannot refuse fast enough logs nothing, and each wait adds copies of the request.
Coordinators now bound their requests in flight, and omit copies while busy. In one run each, 32 owners and 8 coordinators got 12,560 statements in 11 s, while the registry shared one core with 7 busy loops:

| | Answered | Their p50, p99 | The others |
| --- | --- | --- | --- |
| Before | 109 | 31 s, 38 s | Failed after 10 to 35 s |
| After | 5,782 | 1.6 s, 2.4 s | Refused after 0.44 s, and 1.2 s at p99 |

These refusals do not give analysts equal shares, as the leader's do. The leader also sends every feed now, and checks two copies of each request. Neither cost was measured apart.

## What failed

- Not waiting for owners whose mean reply time misses the first entry gained 8 ms of 682, and added an entry.
- A longer memory of overload at the leader changed nothing. The bounds of the overload test are close to its results: variants that differed only in a timer gave a p99 of 1,265 to 1,503 ms
  against 1,500, and 446 to 525 answers against 450.

## What stands in the way

- **An answer needs the slowest owner.** The 682 ms above are its 552 ms and the normal latency. No second copy of its rows exists.
- **Joining is no separate wait.** Its 90 ms are 40 of round trip, the wait for the round, and a commit, while owners already evaluate. On a cluster of 200 owners, the round arrived 90 ms before the
  last log proof, and nothing followed that proof. Only the wait for the round adds to the latency.
- **Rounds last 100 ms under load,** which adds 50 ms and makes each stage's burst four times as long. The leader lengthens them by the sum of all stages' delays. That is right when
  all share one processor, and too much for a pipeline of machines. It cannot tell the two apart, and no other rule was tried.
- **CPU time was not reduced.** No function has more than 7% of an analyst, an owner or a coordinator, apart from the scheduler and curve arithmetic. An analyst took 5.4 to 5.9 ms for 1,000 owners.
- **Four cores show no change.** With 500 owners and 80 statements a second, two alternating runs had a p50 of 185 and 218 ms before, and 240 and 193 ms after.
- A finished query still gets its lane's remaining updates.
