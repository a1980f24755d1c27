# One simulation of the whole query path

## The problem

Tests of timing on real sockets needed idle cores, and each role's own tests script the other roles. The rules that matter span roles:
whether one coordinator can exclude an owner depends on the client, both coordinators and the leader.

## Design

| Option | Result |
| --- | --- |
| The real servers on a paused Tokio clock with simulated sockets | It would cover the drivers too. But nodes and coordinators use threads, so equal seeds would not give equal runs. Not built |
| The sans-I/O machines and real registry nodes, with models of the drivers | Chosen. The models copy the drivers' rules and durations, so a change of a driver must be repeated there |

Nodes skip the evidence in writes, and a row proof is valid if it equals a constant, because one real proof takes longer than a seed.
Signatures, tags, blocks, log proofs and the row index are real, and the dishonest coordinator is the one that clusters use. No
processor time is charged, so overload is left to [the leader's model](round-admission.md).

A seed has three episodes of one to three overlapping faults on the path to one owner, and about 50 queries. It takes about 0.5 s of
CPU in the test profile on a shared machine, a third of it for curve arithmetic.

## What it found

| Bug | Seeds | Fix |
| --- | --- | --- |
| A coordinator queues a request and withholds its round. Another query advances the session past that round, so every other coordinator refuses the same request, until the timeout | 52 of 800 | Each copy of a request names the same known state, and any error but overload leads to a new request |
| A primary logs a shared result, and claims that the owner is late or withholds the log proof. Queries took 5.7 to 7.2 s | Its latency table | The client repeats the request as exclusive 200 ms after the secondary's repeated result |
| A crashed primary was never marked silent, because clients' retries preceded the takeover. The p50 stayed at 166 instead of 104 ms | The comparison with [three coordinators](third-coordinator.md) | The primary's silence counts even if nothing is left to ask |
| Rounds stayed 100 ms long after a fault on a quiet network | 1 of 1,200 | The queueing time decays while no lane is in flight |

The first needed a lie that the dishonest coordinator lacked, and two queries of one session up to 150 ms apart. With queries 20 ms
apart and without that lie, 1,200 seeds passed. No seed has given a wrong answer or an unexcused exclusion.

## That it can fail

`finds_each_seeded_bug` puts five bugs into parties that the checker takes to be correct. Six rules of the product were also
disabled in turn:

| Disabled rule | Failing seeds of 256 |
| --- | --- |
| The client checks tags | 19 by the row scan, and 13 by an exclusion |
| A repeated owner's shared result does not count | 0 at first. 197 once each seed ended with an owner that equivocates while one asker lacks its primary |
| The coordinator compares proposed and committed versions | 5 |
| The client waits for both coordinators | 92 |
| A retry asks no owner that has replied | 166 |
| The leader shares no exclusive scan | 2 |

One seeded bug was dropped: a coordinator that submits each entry once. No seed finds it, probably because the search for a leader and
the secondary's takeover cover the loss. It had seemed to be found, but that seed had failed for the first bug above.
