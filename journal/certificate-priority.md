# The priority of certificates

## Problem

A certificate must not delay rounds, and no analyst may starve it, since its owner would become overdue. An unprivileged thread can only lower its priority.
[The earlier design](certification-under-load.md) therefore proved under `SCHED_IDLE`, and started again at niceness 3 once it was late. That lost ten minutes of work, and then doubled the latency of queries.

## Options

One core ran a spinning thread, and a thread of niceness 0 that woke four times in each round and computed 3 ms each time. The figure is the time for which the
spinning thread ran within a round, as the mean of 60, on Linux 6.18.

| The spinning thread | Delay of a round of 12 ms | Its share of a core beside one row proof, from the weights |
| --- | --- | --- |
| `SCHED_IDLE` | 0.26 ms | 0.6% |
| Niceness 19, `SCHED_BATCH` | 0.38 ms | 2.8% |
| **Niceness 10,** measured with `SCHED_BATCH` | **1.5 ms** | **17%** |
| The same with a time slice of 100 ms | 1.5 ms | 17% |
| Niceness 8 | 2.2 ms | 25% |
| Niceness 3, as after the restart | 6.3 ms | 50% |

With wake-ups of 0.05, 0.3 and 1 ms, niceness 10 added 0, 0.06 and 0.26 ms to a round, compared with `SCHED_IDLE`.

The guess was that any policy but `SCHED_IDLE` keeps a waking thread waiting for a time slice, so that the restart could only be made cheaper, for one span. That was wrong: the delay is
the thread's share by weight, and no more. So one priority serves both aims, and the timer is gone. A first measurement of whole rounds on eight cores showed nothing, because other work on the machine doubled them.

Half of the cores were not chosen. They would halve both the speed on an idle owner and the share of a saturated one, and save a round about a millisecond.

## A running network

Linux wakes a thread on a core that runs only `SCHED_IDLE` as on an idle one, and does not do that for niceness 10. To measure that, 84 owners shared 8 cores, 42 of them certified
with a period of 20 s, and a script changed the provers' policy every 3 s. There were 150 realistic statements a second without rankings or row proofs, on the simulated WAN.

| Provers | Intervals | Median of their p50, ms | Of their p95 |
| --- | --- | --- | --- |
| None | 14 | 131.6 | 156 |
| About 8 at niceness 10 | 16 | 131.9 | 158 |
| About 8 under `SCHED_IDLE` | 16 | 130.9 | 154 |

Compilers at niceness 19 also ran on those cores, which hides a part of any difference. Two other attempts were less favorable. With all servers on 12 cores, one run of each build had a p50 of
140 to 161 ms while owners proved at niceness 10, and of 127 to 150 under `SCHED_IDLE`. And with the certifiers on the 4 cores of the coordinators and analysts, at twice the rate, latency rose to 5 s under
either policy of the owners. Niceness orders only the threads of one session, so certifiers need cores of their own.

## Locks

The reply journal and a certifier's feed were locked by threads that could then wait a second for a core. Workers now get a snapshot or a list of locations instead.
A prover still takes the lock of the row store for a snapshot, a few times for each span, and shares the allocator and the address space. At niceness 10, a preempted holder
runs again within about ten time slices, and so does one of the row proofs that take the same locks.

## What remains

Analysts that keep all of an owner's slots for row proofs busy starved its certificates. So row proofs [take their niceness](bugs/row-proofs-starve-certificates.md) while one is late.
