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

## Locks

The reply journal and a certifier's feed were locked by threads that could then wait a second for a core. Workers now get a snapshot or a list of locations instead.
A prover still takes the lock of the row store for a snapshot, a few times for each span, and shares the allocator and the address space. At niceness 10, a preempted holder
runs again within about ten time slices, and so does one of the row proofs that take the same locks.

## What remains

Linux wakes a thread on a core that runs only `SCHED_IDLE` as on an idle one, and does not do that for niceness 10. The effect of that placement on many cores is not measured.

Analysts that keep all of an owner's slots for row proofs busy leave its certificates about a tenth of the cores (computed). That suffices for typical traffic, but not for the costliest that the budgets admit.
