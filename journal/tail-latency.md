# Tail latency

## Problem

The standard class met its p99 alone, but shares three queues with answers of 10 to 250 MB: the
analyst's link, the analyst's CPU and each owner's connection. Coordinators also had no useful
overload control: their one limit was 6 s of queue, and they believed an analyst's size estimate.

## Method

44 cores of shared-host AMD EPYC VMs, whose traffic passes through tunnels that use their cores.
The simulated WAN is on unless stated, and 1.5% of owners are down. No small cluster has both the
full fan-in and the full load per machine, so there are two.

| Cluster | Owners | Coordinators | Load | Matches the full cluster in |
| --- | --- | --- | --- | --- |
| Fan-in | 4,000 of 20,000 to 60,000 rows on 6 x 4 cores | 28 on 7 x 2 cores | 10 to 12 queries/s, 20 sessions on 2 cores | Answer size, load of an analyst machine |
| Load | 600 of 200,000 to 400,000 rows on 6 x 4 cores | 4 on 4 x 2 cores | 300 queries/s, 400 sessions on 5 x 2 cores | Load of owner and coordinator machines |

Runs use `vfq bench --seed 7 --standing-only --checks 0`, so they make no row-scan check. "The mix"
is `--classes standard,wide,heavy`; 14 to 31% of wide statements had no standing view and failed at
once. Latencies are those of the standard class. Every figure is from one run of 12 to 150 s, so a
p99 rests on 2 to 17 samples. On the load cluster a range spans the generators that were read.
Variants were temporary switches in one binary. Proof formats changed between tables, so compare
only within one.

## Large answers on the analyst's link

The window has to hold the bandwidth-delay product, 1.25 MB. A standard query waits only for the
rest of it, because the large answer's bytes drain while its own request travels: about 70 ms for
a window of 2 MiB (estimate).

| Fan-in cluster, the mix | p50 | p95 | p99 |
| --- | --- | --- | --- |
| Earlier client | 404 | 4,630 | 6,331 |
| Window, verification batches of at most 96 KiB, new hedge and grace rules | 278 | 588 | 905 |

| Later code, the window alone | p50 | p95 | p99 | Wide p50 | Heavy p50 |
| --- | --- | --- | --- | --- | --- |
| Off | 251 | 430 | 1,087 | 825 | 733 |
| **On** | 252 | 436 | 654 | 955 | 743 |

A repeat with a later catalog gave 836 ms. Its 14 slowest queries all ended within one second,
and three had hedged four requests, as many as one machine has coordinators.

- **Slices, not credits.** Credits would halve the control delay. But owners would still compute a
  whole answer at once, coordinators would buffer it, and the protocol would change. Not built.
- **Growth.** The estimator is tested on modelled links of 100 Mbit/s to 2 Gbit/s. A lone large
  answer on a real LAN was not timed.
- **Verification.** A wide answer took 670 ms of CPU, in batches of 512 proofs between yields. The
  byte limit was not measured by itself.

## Large proofs at the owner

One analyst's link keeps five owners' uplinks busy. A standard query needs every owner, so during
one very large answer all of them had late owners, and retried 2 to 15 through the other coordinator.
The load cluster overstates this: the limit of 256 MB allows larger proofs at 600 owners.

| Load cluster, the mix | p50 | Late notices at one generator |
| --- | --- | --- |
| Before (an earlier binary) | 246 to 255 | |
| Own frame for a large proof; the owner keeps reading while it sends | 197 to 203 | 2,201 |
| And the late age allows for the expected bytes | 197 to 203 | 151 |
| **And large proofs use the second connection** | 156 to 162 | 312 |

Two guesses were wrong. The adaptive batch interval was not running away: a fixed 20 ms gave 260 to
267. BBR's pacing was not the cause: Reno gave 156 to 162 against 155 to 166. (The last two rows are
from the Reno runs.)

## Between the floor and the median

Medians on the fan-in cluster, standard class alone, for 1.40 MB, whose floor is 192 ms:

| Stage | ms | Floor |
| --- | --- | --- |
| Planning and binding (a later run) | 2.8 | |
| Until the first chunk | 110 | 80 |
| From the first chunk to the last | 3 less than the link time of all bytes | |
| After the last chunk | 1.2, but 75 at p90 | |
| Storing proofs in the cache, and finishing (a later run) | 3, but 15 at p90 | |
| Whole query | 243 | 192 |

The link does not idle once data flows. The 30 ms before that cover four timers of the simulator
and one burst of 4,000 exchanges on 38 cores. The wait after the last chunk is mostly for an owner
that has just stalled, which happens every 3 s and leaves 43% of queries with a late owner.

| Variant | p50 | p95 | p99 | Requests |
| --- | --- | --- | --- | --- |
| **Kept** | 259 | 405 | 504 | 31 |
| Grace period from the last proof instead of the first notice | 268 | 420 | 491 | 29 |
| Unavailable owners retried, not requested twice from the start | 263 | 444 | 599 | 83 |
| Allocator never returns memory (not kept) | 253 | 387 | 451 | 30 |

[An earlier entry](client-retry.md) says that remembering offline owners can gain nothing. That
overlooked the messages: retries were 63% of all requests. At full size, a 30 s purge delay on half
of the generators changed no latency.

| Batch interval, load cluster, standard class | WAN p50 | LAN p50 | LAN p99 | One coordinator's machine idle, WAN |
| --- | --- | --- | --- | --- |
| **20 ms, adaptive** | 137 | 44 to 50 | 87 to 98 | 53% |
| 20 ms, fixed | 133 to 136 | 41 to 43 | 127 to 131 | 47% |
| 10 ms, fixed | 139 to 147 | 48 to 53 | 88 to 93 | 26% |

With the mix, the load cluster's LAN p99 is 77 to 94 ms. **The full cluster misses 100 ms.** With
standard queries alone and no cache, it had a p50 of 66 to 76 and a p99 of 102 to 159 ms at 100
queries/s, and 79 to 94 and 140 to 340 ms at 300 (ranges over 5 s intervals, before the changes for
large proofs). The p50 was the same on all 32 generators, which points to the slowest of 68 server machines.

## CPU for each proof

`perf` on the load cluster at 300 standard queries/s, before the changes here and to the proof format.
One exchange carries about six proofs.

| Stage | µs a proof | Of which kernel | Floor (estimate) |
| --- | --- | --- | --- |
| Owner's link thread | 15.3 | 3.6 | 8: the kernel, 3.8 for the proof and 0.5 for TLS |
| Coordinator, owners' side | 5.0 | 2.2 | 2.7: the kernel, TLS and one copy |
| Coordinator, analysts' side and syncs | 3.0 | 1.3 | 1.8 |
| Tunnel threads on the coordinator's machine (`top`) | 18 | | Not the product |

The owner's remainder is scan decoding, allocation, copies and the simulator's timers. These gaps
were not closed: owner machines were 70% idle, and the product is a third of a coordinator machine's load.

## One analyst floods

60 sessions of one key send 300 heavy queries/s and ignore the window, beside 300 standard queries/s.
The flooding machine was itself saturated.

| Flood | p50 | p99 |
| --- | --- | --- |
| Estimate of 0 bytes, no budget | 228 | 849 to 861 |
| **Estimate of 0 bytes, budget** | 149 | 196 to 201 |
| **Honest estimate, budget** | 162 to 163 | 234 to 247 |

A third generator, which also used the flooding key, had 871, 234 and 570 ms, and up to 8 failures.
A window for each analyst was rejected by reasoning: one stalled owner would hold it.

## Overload

[A later design](overload.md) replaced this one, which remains as a backstop at a longer backlog.

A burst of the mix from 300 to 900 queries/s had no refusal. Its p50 was 280 to 436 and its p99 515 to
929 ms, and latency was normal 6 s after it.

For real overload, every machine was capped at 150 Mbit/s, which sustains about 200 queries/s. The
load was 150, 450, 450 and 150 queries/s for 10 s each. Counts are one generator's 1,826 queries at 450.

| Signal for refusals | Answered | Refused for coverage | Mean fetch | Mean refusal | Healthy owners excluded | p50 afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| Queue length, upper quartile | 555 | 426 | | | 0.85% | 9,278 ms |
| Queueing time, upper quartile | 538 | 579 | 2.7 s | 249 ms | 0.62% | 297 ms |
| Queueing time, ignoring 1/8 | 488 | 153 | 1.7 s | 206 ms | 0.24% | 271 ms |
| **Queueing time, ignoring 1/16** | 537 | 4 | 1.4 s | 177 ms | 0.08% | 280 ms |

With no shedding, at 200 and 560 queries/s, the p50 was 80 s and stayed at 63 s afterwards. The last
two rows still had the hedge backoff below.

- I expected a typical connection to show congestion. Instead a fifth of them stalled for seconds
  while the rest stayed fast, probably in TCP's retransmission backoff.
- Goodput is 134 queries/s, two thirds of capacity. A limit on the bytes that a coordinator has
  requested from all owners might recover the rest. It is untried.
- Delaying hedges for 30 s after an unnecessary one answered 1,132 queries of the whole run against
  1,133. It lowered the p95 at 150 queries/s from 535 to 352 ms, but slows failover. Removed.
- **A saturated analyst machine is not protected.** At 400 queries/s on 2 cores, latency reached
  40 s and bytes doubled. A fetch now does not hedge for idleness while its session receives proofs,
  and a session holds at most 256 fetches. A [concurrency limit](overload.md) followed.

## Faults

| Fault | Cluster | Without: p50 / p99 | With: p50 / p99 |
| --- | --- | --- | --- |
| 1% loss from every machine (0.007% of healthy owners excluded) | Load | 148 to 153 / 330 to 342 | 262 to 289 / 492 to 515 |
| One of 4 coordinators killed (before the changes for large proofs) | Load | 241 to 244 / 405 to 506 | 273 to 278 / 424 to 426 |
| Registry leader killed (likewise) | Load | The same | 254 to 256 / 388 to 416 |
| One of 4 coordinators paused | Load | 148 to 153 / 330 to 342 | 173 to 175 / 918 to 940 |
| One of 28 coordinators paused | Fan-in | 241 / 433, first 5 s | 254 / 957 |
| 100 owners paused | Fan-in | 255 / 450, first 5 s | 248 / 2,317 |

Each run lasts 20 s, and no standard query failed. A silent fault costs about 4 s of slow queries,
until the link or the stall timeout ends it. A paused coordinator more than doubles the p99, although
the wait for it is now 0.3 to 1 s, by the share of owners that depend on it, instead of always 1 s.

## The link simulator

It is a first-in, first-out bottleneck with a queue of about 64 KiB for each socket, and its timing
was not changed. It is kinder than a real path in three ways: the kernel sees the machines' own
round trip, so slow start and loss recovery are fast; TCP and IP headers take no link time; and its
queue drops nothing. It is harsher in that a busy client leaves the link idle.
