# The full mix at peak load

## Problem

At [the baseline](baseline.md), 16% of the full mix failed at 300 queries/s, and the standard median was 1.8 s. This page
has the full-size runs that led to [today's figures](../docs/benchmarks.md). Other pages have each change by itself.

## Rooflines

For one standard query over 4,000 owners. Floors are estimates.

| Stage | Floor | Baseline | Now | Page |
| --- | --- | --- | --- | --- |
| Proof bytes | 1.14 MB of sibling hashes | 1.86 MB | 1.80 MB | [Verification](verification-speed.md) |
| An owner's proof | 2 to 3 µs | 5.1 µs | 4.3 µs | [Tree layout](tree-layout.md) |
| An owner's whole reply, with sockets and TLS | 8 µs | 15.3 µs | Not measured again | [Tail latency](tail-latency.md) |
| A coordinator, for each proof | 4.5 µs | 8.0 µs | 7.8 µs in the mix, with syncs | [Tail latency](tail-latency.md) |
| Verification | 0.8 ms of hashing | 15.8 ms | 7.8 ms | [Verification](verification-speed.md) |
| State sync, for each root, in isolation | 8 µs | 26.4 µs | 11.8 µs | [State sync](state-sync.md) |
| 70 new views on 3M rows | 40 ms | 1,198 ms | 146 ms | [Aggregation](aggregation.md) |
| An append of 250 rows | | 28 ms for 41 views | 120 ms for 235 | [Tree memory](tree-memory.md) |
| A registry write | 22,000 to 29,000 a second | 18,600 to 21,200 | 15,700 to 19,600 | [Registry](registry-scale.md) |

## Runs

All have 4,000 owners of 1 to 5M rows on 105 machines, the simulated WAN and 300 queries/s.

| Commit | What it added | Standard p50 / p99 | Without an answer |
| --- | --- | --- | --- |
| `47bc069` | | 1.8 s / timeout | 16% |
| `e78a41a`, first 5 minutes | The full catalog, one pass for all pending views, the receive window, shared cross-check results, the new records | 379 / 1,931 ms | 0.02% |
| `e78a41a`, one minute after those, no cache | | 370 / 788 ms | 0 |
| `7764801`, ten minutes after the warm-up | Builds in idle time and a cheaper scan; large proofs on an owner's second connection | 283 / 589 ms | 0 |
| `a00b5ca`, likewise | Cheaper appends and cross-checks; builds that yield instead of running in idle time; admission control | 275 / 582 ms | 0 |

A full-size run costs too much to repeat for each change, so these rows do not separate them.

At `e78a41a`, an owner machine had no idle time: 45% went to new views, 21% to appends and 19% to serving. The LAN median
was 229 ms, against 80 to 94 ms without any builds. Niceness had not kept the builds away from the threads that serve.

| `7764801` and `a00b5ca`, on different seeds and hosts | Before | After |
| --- | --- | --- |
| First answer from a new view at peak: p50, and share over 20 s | 17.3 s, 6.9% | 13.5 s, 0.1% |
| Verification of a wide answer | 86 ms | 65 ms |
| Standard p99 at 400, 500 and 600 queries/s (before: no cache) | 594, 840, 1,096 ms | 623, 839, 1,104 ms |
| Standard p99 at 50, 100 and 200 queries/s | 594, 569, 559 ms | Not run |
| Overload: refused share, and standard p99 | At 800: 0.5%, 5.8 s | At 900: 27%, 1.7 s among the answered |
| LAN, standard p50 and p99 | 133, 313 ms in 3 minutes | 121, 432 ms in 40 s |

The LAN p99 may be a regression from dropping the idle scheduling policy, which could freeze a process. One short run just
after all owners reconnected cannot tell.

## What only the full size showed

- **A killed leader stopped the registry for 25 s**, and 2,000 queries failed. No smaller cluster reproduced it.
  [Three changes](registry-scale.md#an-election-storm) followed. In two later kills at peak no query failed, but the nodes
  then also had two cores instead of one, so the changes alone are not shown to suffice.
- **No session could connect at 10,000 owners.** 512 sessions fetched the whole state at once. The likely cause is that each
  hedged twice, and all three copies then timed out. Timeouts now stretch while a reply is arriving.
- **Revoked coordinators that keep running can block a first sync.** With 28 or more of 56 revoked and still in the
  configuration, some sessions tried six silent ones and gave up. That spoiled a first attempt at the scaling runs. A
  first sync now doubles its attempts while nothing arrives.

## Soaks

At `b00e3d7`, 1.6% of an hour's queries failed on a saturated machine, nearly all by timing out in the classes that need
new views. At `7764801` none failed, but the load generator grew by 19 MiB a minute. It kept each finished task's future
until the end of the run. With the future boxed, it stayed flat for the 46 minutes that were observed.

## What is left

- **New views are the bottleneck.** 1.4 queries a second wait for one. That keeps every owner scanning its rows and
  publishing every 10 s, which causes most of the state sync. A burst, a flood of views or a restarting machine
  delays first answers to 25 to 46 s. Real owners do not share cores, so the simulation overstates this.
- **Admitted queries are slow under [overload](overload.md):** 2.8 times the normal p99 at 900 queries/s. Coordinators made
  85% of the refusals, and analysts' own processes the rest.
