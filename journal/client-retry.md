# When the client retries, hedges and stops waiting

## Problem

An owner may be excluded only after both of its coordinators were asked. With 1.5% of owners down,
every query has retries, so their cost is on the main path. Some owner is always stalling, so the
client must also give up, yet exclude at most 0.1% of healthy owners.

Unless stated, figures are from `crates/vfq-client/examples/query_cost.rs`: a count of one code
over 400 simulated owners, 6 of them down. All machines were shared with other work, so only
figures in one table are comparable. Rejected options were temporary patches.
[A later entry](tail-latency.md) revises the grace period, the wait for a silent coordinator and the retries of offline owners.

## Retry at once

Four sessions ran side by side for 400 queries each, with 40 ms round trips on both legs, on 32
cores at a load average of 95 to 125.

| Retry | Minimum grace period | p50 ms | p99 ms | Exclusions (2,400 expected) |
| --- | --- | --- | --- | --- |
| After the first round | 50 ms | 143 | 217 | 2,402 |
| **At once, for each owner** | **50 ms** | 103 | 177 | 2,403 |
| At once | 0 | 103 | 155 | 2,403 |
| At once | 250 ms | 101 | 359 | 2,402 |

A coordinator reports an unconnected owner after one round trip, and proofs need two. So an
immediate retry is free. Remembering offline owners and asking both coordinators was considered
and not built: it can gain nothing over that.

The grace period applies only when both coordinators call an owner late, and is never below a
quarter of the fetch's duration. The surplus exclusions are 0.002% of contributions. Owners changed
between online and offline during the run, so that is an approximation. The run does not separate
0 from 50 ms; 50 ms stays as slack. The command line uses 250 ms.

## Hedge against the median

Three timers were rejected by reasoning, without measurements:

- A fixed delay doubles the bytes of every large answer, and of every answer under overload.
- An idle timer lets a coordinator hold its share by sending one proof at a time.
- Hedging only while coverage is unmet loses a whole share: with 24 coordinators it is 4%.

The client hedges at twice the time at which the median request was 90% verified. One of four
coordinators failed during 99 queries (40 ms on the owners' leg only):

| Fault | p50 ms | Slowest ms | Exclusions (594 expected) |
| --- | --- | --- | --- |
| Killed | 67 | 193 | 595 |
| Paused | 65 | 1,080 | 594 |
| Paused, with only a 1 s idle timer | 61 | 1,120 | 594 |

The guess that the median rule would hide a paused coordinator was wrong. Owners that the other
coordinator calls offline still wait 1 s for the silent one, until its link times out after 3.5 s.
A shorter wait would let a lying coordinator censor owners whenever the honest one is briefly slow.

## No lock across the network

The session file was first locked for a whole sync, so that each stored checkpoint was verified
against the previous one. `vfq chaos` showed a queue on that lock after an outage: at 4 commands a
second, they took 5 to 15 s, and some failed 11 s after the network had recovered. Now each command
syncs without the lock, stores by compare-and-swap, and fetches a consistency proof on a conflict.

## Client CPU

The target for work beyond proof verification was well under 1 ms at 4,000 owners. It is missed.
These are thread CPU medians of two runs, with the mock network of the session tests raised to
4,000 owners, and 40 sessions in turn:

| Change | Other CPU, ms |
| --- | --- |
| First version | 2.65, 2.60 |
| Root versions copied in the first pass over owners | 2.44, 2.27 |
| And one table descent for 16 owners | 2.21, 2.03 |

Before the last change, lookups of owner records were the largest item in the profile. Each session
has 3 MB of records, which are cold at each query. A flat per-owner summary, updated by each sync,
would avoid them; it is untried.

Verifying each chunk as it arrived made batches small. Proofs now wait for a batch of 512, for at
most 15 ms, and batches shrink towards the end. `vfq bench`, standard class, 400 owners, 8 cores at
a load average of 165: 2.23 and 2.38 ms of verification before, 2.13 and 1.70 ms after. The profile
is now flat, so batch size was not the main cost that it was guessed to be.
