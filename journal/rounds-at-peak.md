# Rounds at peak load

The first run of rounds with 4,000 owners collapsed. All runs below use 1 to 5 million rows, the simulated WAN and seed 11
of the realistic workload, whose 50 s include a burst to 430 queries/s of statements on one frequent code list. Each row is one run.

| Step | Owner machines | Coordinators | Generators | Answered | p50 | p99 | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commit `f67080c` | 40 × 4 cores | 24 × 4 | 24 × 4 | 96.6% | 8.6 s | Timeout | 3.01 |
| The same with half of the analysts, for 16 s | 40 × 4 | 24 × 4 | 24 × 4 | 100% | 1.2 s | 3.8 s | 1.61 |
| The three changes below | 64 × 4 | 32 × 4 | 20 × 8 | 100% | 1.8 s | 9.5 s | 1.65 |
| The same with a round every 100 ms, for 26 s | 64 × 4 | 32 × 4 | 20 × 8 | 100% | 2.1 s | 8.2 s | 1.78 |
| A round every 50 ms again | 64 × 8 | 32 × 4 | 20 × 8 | 100% | 400 ms | 1.8 s | 1.36 |

The changes were made together with a larger cluster, so their separate gains are not known.

## Changes

**The leader checks tags instead of signatures.** Each lane of each round has 4,000 result roots, whatever the query rate.
At half of the load the leader's machine was 75% busy, mostly in curve arithmetic. Only the leader needs
this check, to keep a coordinator from occupying an owner's position, so a MAC gives the same guarantee. The leader falls back
to the signature after an election. At the full load its machine is now about 55% busy.

**Retries wait 200 ms longer.** One analyst's retry makes the owner's other coordinator ask for the whole lane. So a late
machine evaluated everything twice, and became later still.

**Fewer, larger messages.** A coordinator holds results back until their log proof or the last owner's outcome. The client
collects log proofs for up to 15 ms, so that it checks signatures in large batches.

Halving the rate of rounds gained nothing, and was not kept.

## Where the time goes

Timers in the client gave these medians in the last run:

| Stage | Time | Lower bound |
| --- | --- | --- |
| Joining a round | 120 ms | 65 ms: one round trip and half a tick |
| Then 90% of the results verified | 170 to 200 ms | 150 ms for the mean answer: one round trip and 1.36 MB at 100 Mbit/s |
| Then the last owner, or the grace period of a newly stalled one | 40 to 180 ms more | |
| Row proofs, for 2.6% of the answers | 0.9 to 1.2 s more | 80 ms of round trips, and the prover |

With 63 owners on 4 cores, 90% of the results still arrived within 310 ms during the burst, but the last ones took 2.6 s. The slowest
machines were saturated, and a query waits 0.6 s for each 1% of owners that are late. That is a limit of the simulation: it gives
an owner a sixteenth of a core.

More than 1% of the answers need row proofs, so the prover decides the p99. It uses one thread, and most of its time is in vector
kernels.

## One machine

Commits `e9e9ff6` and `a990b9a` ran alternately, three times each, with 2,000 owners of 1 million rows on 32 cores without AVX-512 IFMA.
The old commit started in 134 to 151 s, and answered 7.7 to 10.5% of the realistic workload at 285 queries/s. The new one had committed
only 1,349 to 1,477 owners when the benchmark's timeout of 300 s ended it, so it has no query figures.

## From a p99 of 1.6 s to 1 s

Commit `25bd0b9` had a p50 of 399 to 425 ms and a p99 of 1.49 to 1.69 s in three runs of 60 s, with 1.34 to 1.41 MB and 81 to 94 ms of CPU.
One burst had a p99 of 25 s. The generated standard, wide and heavy classes had 3.6, 24 and 17 s. A paused coordinator gave 2.3 s, and
a paused owner machine 2.0 s.

Full-size runs were too expensive to make for each change, so only the last column separates them. The entries on
[the prover](row-proofs.md), [proof latency](proof-latency.md), [cells](cell-encoding.md), [the owner](owner-cpu.md) and
[the analyst](analyst-cpu.md) have the other changes.

| Change | Problem | Its own gain |
| --- | --- | --- |
| The retry margin of 200 ms became 60 ms more in the coordinator's test of lateness | An owner stalls every 3 s and is late for 1.5 s, so about half of the queries paid the margin | Not measured |
| A lane is sealed at 96% of its owners, and the leader checks tags without a thread switch | Roots waited for the next tick | p50 from 313 to 395 ms down to 294 ms at 2,000 owners, together with compressed scans |
| Congestion is 1 in 8 overdue connections, not 1 in 64, and late owners share 0.5 s | One paused machine counted as congestion in some shards | Not measured |
| Requests follow a new leader at once | Each waited 500 ms for the paused one | Not measured |
| Unavailable owners are reported before the results | The retry followed the transfer | Not measured |
| A follower keeps a checkpoint that precedes its seal | Its coordinators had no checkpoint for that round | Found by an intermittent test failure |

An allocator that never returns memory gave a p50 of 256 instead of 294 ms, but another machine was the leader in that run. It was not kept.

At 2,000 owners on machines of 2 cores, a coordinator submitted its roots 72 ms after it saw the round, saw their entry at 110 to 130 ms
and had their paths 9 ms later. The leader took 10 to 21 ms from a proposal to its checkpoint.

| 4,000 owners, one run each | p50 | p99 | p99 before row proofs | Proofs add, p50 | MB |
| --- | --- | --- | --- | --- | --- |
| The first four changes and the parallel prover, seed 11 | 325 ms | 1,428 ms | 977 ms | 673 ms | 1.37 |
| Commit `d3b1d93`, seed 8303 | 273 ms | 1,011 ms | 681 ms | 462 ms | 1.19 |

**`--save` failed on a real link.** It had been timed only without the analyst's limit. At 100 Mbit/s, replies queued behind proofs
for longer than the client's timeout of silence, and the answer covered 66% of the owners. Silence now counts from the last valid proof.

## The window under overload

The leader releases a lane when half of its owners have answered, but a query needs the slowest machine.

| Window of the fast lane | Owners | Offered | Answered each second | p50 | p99 | Refusal p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed at 40 ms | 2,000 | 1,200 | 310 to 890 | 2.4 to 4.6 s | 6.6 to 12 s | 0.4 to 1 s |
| 8 to 80 ms, shrinking at 100 ms of extra latency | 4,000 | 2,000 | 450 to 560 | 0.5 s | 1.6 to 5.4 s | 250 ms |
| 12 to 120 ms, shrinking at 150 ms | 4,000 | 2,000 | 1,100 to 1,400 admitted | 5 to 6 s | 30 s | 1 to 2 s |
| **16 to 64 ms, shrinking at 100 ms** | 4,000 | 2,000 | 546 | 465 ms | 1.4 s | 216 ms |

The third row was a wrong guess: I took the second row's goodput for a window that was too cautious, but it was near the capacity.
With the looser window, retries doubled the bytes, and one analyst's flood gave the others a p99 of 5.9 s, against 963 ms with the last.
Generators of the third row may have started late, after the previous run's slowest queries.

Coordinators' limits on tree proofs remain, because those queries bypass the leader. [Without them](tail-latency.md#overload) the median reached 80 s.

## Open

Row proofs have no admission. One owner's prover limits bursts on its codes, a share of 1%, and any network with one very large owner.
