# Fan-out

## Problem

300 queries/s to 4,000 owners is 1.2 million replies a second, of about 450 bytes each. The target on
a LAN is a p99 of 100 ms, on one 32-core machine that also runs the owners and the analysts. Some
owner is always stalling, and at most 0.1% of healthy owners may be excluded.

## Method

`cargo bench -p vfq-coordinator --bench fan_out` runs two real coordinators, 4,000 owner links to each
and 200 sessions over loopback TLS. Its owners return constant bytes and its analysts verify nothing.
Runs last 5 s on a 32-core AMD EPYC VM; "8 cores" means `taskset` on the whole process. Cells list
three runs. Cores are the sum over coordinators, owners and analysts.

The host of the first series was contended: the VM waited 102 to 498 CPU-seconds in five of six
70-second passes, and 5 in the last. Figures marked "one run" come from that last pass.

## Design

- One thread for each shard of owners holds their sockets and all state about them. Threads exchange
  one message for each batch and one for each 60 KiB chunk, never one for a reply.
- Owners answer in order, so a request needs no identifier, and matching a reply is one queue pop.
- One dispatcher starts the batch in all shards, so the replies to a query return together.
- rustls reads 4 KiB a system call. The socket below it reads 64 KiB, into a buffer that exists only
  while it holds bytes. A connection costs 32 KiB for both ends, and 8,000 connect in 0.85 to 1.07 s.
- A 4 MiB window for each query bounds a slow reader's memory and paces heavy queries with one mechanism.

These were chosen together from estimates, and not measured one by one.

## Roofline

The cost follows the number of socket exchanges, not of replies. A 20 ms interval makes 200,000
exchanges a second at any query rate from about 50 up.

| Share of a profile at 300 queries/s (13 cores with the profiler running) | |
| --- | --- |
| Kernel: TCP on loopback and wakeups | 57% |
| AES-GCM | 5% |
| `memmove` | 4% |
| Matching outcomes to queries | 2% |
| The rest, mostly tokio, rustls and allocation; no symbol above 1.3% | 32% |

So with TCP, TLS and this interval, the floor is about 62% of the measured 11 cores. The interval is the
larger lever:

| Shortest interval (one run) | Cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 1 ms | 28.6 | 39 | 80 |
| **20 ms** | 12.7 | 30 | 55 |
| 40 ms | 7.9 | 47 | 65 |

Almost no batching is slower than 20 ms of it.

## Changes, each against the commit before it

**The interval follows the queueing delay** (three times it, from 20 to 80 ms). Queueing delay is a
reply's time beyond its connection's shortest round trip, so distance alone does not lengthen the
interval. Kept. Both columns are from the contended series.

| p50 / p99 ms | Fixed 20 ms | Adaptive |
| --- | --- | --- |
| 32 cores | 29/53, 30/48, 38/177 | 81/506, 30/52, 30/55 |
| 8 cores | 199/341, 212/430, 136/362 | 137/248, 105/159, 67/115 |
| 6 cores | 407/596, 369/813, 414/717 | 287/496, 162/398, 104/154 |

**Partial chunks wait until they are nearly complete**, instead of leaving after 5 ms. A profile of a
saturated real cluster showed the per-chunk functions. On 6 cores, chunks a query fell from 37, 34, 33
to 32, the minimum, and latency stayed within the noise (p50 133, 107, 89 against 111, 103, 100). I
expected more: the benchmark's owners answer instantly, so their replies are hardly spread out. Kept,
since it bounds the chunk count. Its effect on a real cluster is not measured.

**The late margin grows with the queueing delay.** An owner's own deviation reacts too slowly when the
whole machine slows down, and each false notice makes a client retry. Kept.

| False late notices in 6 million replies | Before | After |
| --- | --- | --- |
| 32 cores | 150, 0, 0 | 0, 0, 0 |
| 8 cores | 1,188, 760, 620 | 0, 0, 0 |
| 6 cores | 2,691, 943, 1,377 | 120, 0, 0 |

## Result

| 300 queries/s | p50 ms | p99 ms | Cores |
| --- | --- | --- | --- |
| 32 cores | 28, 28, 28 | 40, 39, 39 | 11.4, 11.5, 10.9 |
| 8 cores | 61, 51, 49 | 113, 103, 86 | 6.9, 7.0, 7.2 |
| 6 cores | 85, 79, 83 | 154, 129, 133 | 5.3, 5.4, 5.3 |

| Variation (one run, before the last two changes) | p50 ms | p99 ms | Cores |
| --- | --- | --- | --- |
| None | 30 | 55 | 12.7 |
| 5 queries/s | 17 | 23 | 1.3 |
| 1,000 queries/s | 38 | 133 | 19.5 |
| 1% of queries of 21 MB; latency of the others | 29 | 49 | 12.8 |
| WAN, whose floor for 1.8 MB is 224 ms | 245 | 259 | 13.7 |
| 2 shards a coordinator instead of 8 | 63 | 112 | 8.3 |
| Owners on 8 runtimes of 4 threads instead of 16 of 1 | 28 | 39 | 11.6 |

The two contended runs at 1,000 queries/s refused about 2% of queries. I expected work-stealing
runtimes to hurt the owners' tail, and the quiet run does not show that.

## On a real cluster

One 32-core VM, 4,000 owners of 100,000 to 200,000 rows, 70 updates/s, 1.5% offline, standard queries,
before the last two changes. One run of 20 s each.

| Queries/s, link, interval | VM wait, CPU-s | Refused | p50 / p99 ms | MB | Verify ms | Coverage | Cores: owners, coordinators, analysts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100, LAN, 20 ms | 55 | 0 | 78 / 187 | 1.76 | 22.0 | 0.9850 | 11.9, 5.4, 6.0 |
| 300, LAN, 20 ms | 5 | 0 | 178 / 578 | 1.76 | 22.7 | 0.9850 | 12.6, 4.2, 11.7 |
| 300, LAN, 20 ms | 372 | 21% | 2,120 / miss | 1.80 | 27.4 | 0.9848 | 12.1, 4.9, 12.6 |
| 300, LAN, 40 ms | 109 | 6% | 1,238 / miss | 1.79 | 27.0 | 0.9849 | 11.7, 4.0, 13.9 |
| 300, WAN, 20 ms | 235 | 37% | 3,227 / miss | 1.78 | 26.8 | 0.9845 | 12.4, 4.6, 12.5 |
| 300, WAN, 40 ms | 67 | 25% | 2,630 / miss | 1.79 | 26.8 | 0.9846 | 12.4, 4.5, 13.8 |

300 queries/s is at the limit of this machine: only the run on a quiet host sustained it. Coverage
shows that about 0.05% of healthy owners were excluded at worst. These runs made no row-scan check.

The 100 ms target is missed. Verification took 22 ms an answer at that commit, and proving,
verification and sync lead the profile. The coordinators use less CPU at 300 queries/s than at 100,
which fits a longer interval. Segments without data rose from 9% to 46% of those with data, probably
because an interval above the kernel's 40 ms delayed acknowledgment costs an extra packet.

## Not tried

- io_uring or a datagram transport, which would address the kernel's share.
- Aligning the batches of different coordinators. It would need a shared clock, and would gain about
  3 ms of p50 (estimate).
