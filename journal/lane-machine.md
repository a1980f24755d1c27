# The coordinator's lane machine and data plane

## Problem

A coordinator had a task for each lane, a router and a collector for each shard, and a delivery for each analyst's request. Their
timers interacted, and only tests on sockets covered them together. Every round waited for a stalled owner again, a retry needed a round
trip to the analyst, and a leader's failure lost the paths of logged results.

One machine without I/O now makes every decision. 25 tests run two of them in virtual time in 2 s, and the real verifier checks their
output. Shards only move bytes, and a pool checks signatures: at 16 us each, 1,000 would take 16 ms on the machine's thread.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Blocks above a frame | Several entries of 4 MiB, smallest replies first | Parts of a block need reassembly at the client, and nothing could be verified before the last part |
| An owner that sends megabytes for a count | The reply is invalid above the bound that the scan and the rows give | The earlier limit of 64 times an estimate needed a second request without it |
| One bad signature | Its batch is checked singly once, and that owner is never batched again | Bisection costs again in every lane |
| The coordinator's own lateness | The clock stops while the driver or any shard has not run for 20 ms | A clock for each shard misses a late driver, and one for the driver misses a late shard |
| A dead primary | The secondary asks after 100 ms, and at the dispatch after 500 ms of silence | A fixed 100 ms doubles the load whenever lanes take longer than that |
| A slow subscriber | Updates wait as references to the retained blocks, and are encoded within a window | Encoding at once closes the connection of an honest 100 MB answer |

These were chosen by reasoning and tested, not measured against each other.

## Measurements

`cargo run --release -p vfq-coordinator --example lane_benchmark 1000 1 16` runs one coordinator with 8 shards, 1,000 mock owners on
loopback TLS, and up to 40 lanes a second with 60-byte results. The figures are CPU time for each owner and lane, from single runs of a
build without LTO. The 32-core machine had a load of 40 to 90 from other work, and equal runs differed by up to 30%.

| Variant | Scans | Shards | Driver | Verification | Sum | Context switches |
| --- | --- | --- | --- | --- | --- | --- |
| Threads wake for each reply | 1 | 47 us | 11 us | 17 us | 75 us | 0.66 |
| Shards poll each millisecond | 1 | 35 us | 10 us | 17 us | 61 us | 0.24 |
| The driver too | 1 | 32 to 38 us | 7 to 8 us | 15 to 17 us | 54 to 62 us | 0.15 to 0.18 |
| Threads wake for each reply | 16 | 56 us | 22 us | 22 us | 100 us | 0.97 |
| Shards poll each millisecond | 16 | 51 us | 23 us | 24 us | 97 us | 0.44 |
| The driver too | 16 | 38 to 50 us | 14 to 16 us | 21 to 22 us | 72 to 88 us | 0.21 to 0.36 |

The budget was 25 us for each owner and lane, and 0.75 us for each result. This reaches about 58 and 0.9 to 2.2.

- The floor on that machine is about 31 us: 16 for the batched signature, and 15 in the kernel for one write, one read and the polls.
- A shard's other 20 us are a flat profile of cache misses in TLS, the tasks and the allocator, with no function above 3%. A thread with
  its own event loop could save perhaps 15 us. It would need a second implementation of requests, pings and parts for owners' other
  traffic, and is not built. Polling is a sleep in the runtime's park hook instead.
- The check that a reply's key is still enrolled is about 5% of a shard. It could run once for each checkpoint.
- Decoding salts and signatures with serde was 8% of the driver's profile, so they are now copied. The totals are too noisy to show it.

The simulated WAN delayed each direction by half the round trip. It now delays only incoming bytes, by all of it, which saves a timer and
a wakeup for each reply. That gain was not measured. It also removes an artifact: a flush waited for the delay, which by arithmetic held
an upload in 16 KiB parts to 6.5 Mbit/s of the link's 20.

A cluster of 300 owners and 3 coordinators, with that WAN and 1.5% of the owners offline, answered 40 queries a second for 12 s:

| Fault for 4 to 5 s | Failed of 480 | p50 | p99 |
| --- | --- | --- | --- |
| None, including the sessions' first queries | 0 | 127 ms | 592 ms |
| A coordinator is killed | 0 | 174 ms | 428 ms |
| A coordinator is paused | 0 | 153 ms | 1,305 ms |
| The leader is killed | 0 | 139 ms | 234 ms |
| The leader is paused | 0 | 128 ms | 775 ms |

## Wrong guesses

- The first version let a secondary take over once it awaited none of its own owners. When all owners fell over a second behind, none was
  awaited, and every one was asked twice. The test for that then found a second cause: requests behind an overdue one did not count as
  congestion, so they got the shortest timeout, and their owners were declared stalled.
- Limiting the uncommitted proposals that are held did not bound a leader, which could replace one proposal forever. The limit now counts
  those of the last 2 s.
- The send queue prefers the request that has sent the fewest bytes. A subscription never ends, so it would have come to wait behind every
  row proof. The count now restarts whenever a request has nothing waiting.
