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
kernels. A prover that uses several cores is the next step.

## One machine

Commits `e9e9ff6` and `a990b9a` ran alternately, three times each, with 2,000 owners of 1 million rows on 32 cores without AVX-512 IFMA.
The old commit started in 134 to 151 s, and answered 7.7 to 10.5% of the realistic workload at 285 queries/s. The new one had committed
only 1,349 to 1,477 owners when the benchmark's timeout of 300 s ended it, so it has no query figures.
