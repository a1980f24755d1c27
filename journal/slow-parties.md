# Overload and slow parties

Three runs had failed in different ways. At 1.5 times the capacity of [one machine](one-machine-roofline.md#overload), the p99 was 24 s.
[At full size](full-size.md), the leader refused up to 15% of the queries although no machine was half busy, and one slow coordinator
tripled the latency. All figures below are from virtual time: the whole-path simulation (`overload.rs`) or the leader's model (`round_tests.rs`).

## Owners that lag behind the others

A lane left the leader's window with 40% of its owners. The simulation confirms that suspect: ten owners evaluate 100 statements a second,
and some of them twice as many.

| Offered; faster owners | Before | After, from 8 s of load |
| --- | --- | --- |
| 150/s; none | p99 1.8 s | p99 1.1 s |
| 150/s; five | No refusal, and a p99 of 3.9 s after 9 s that keeps growing | p99 2.5 s, 97% of capacity |
| 200/s; eight | Healthy owners excluded after 16 s | p99 3.1 s |

A lane now stays until it has 90% of the *reachable* owners, and the first 0.5 s of that do not count as latency. So slow owners that keep up
cause no refusal. Reachability is learned from timeouts, or one offline owner among eight would hold every lane. With one timeout of 0.5 s,
owners that needed longer for one large round looked offline, and the p50 was 2.8 s. A late completion therefore extends it to 2 s.

Refusals take 93 ms, and 98 ms at p99. Some took 4.2 s, because an analyst's own backlog never counted against it. It now does while others are refused.
The 787 ms of the real run were not reproduced, and the simulation has no model of a saturated processor.

## Delay that does not depend on the load

Each late lane shrank the window, and nothing raised the base latency until one request was alone in the network. The model offers 300
statements a second at a capacity of 1,000, and delays every lane from some time on. Of 3,000 statements, the leader refused:

| Rule | 100 to 300 ms | 250 ms | 0 to 500 ms | 300 to 600 ms |
| --- | --- | --- | --- | --- |
| Before | 1,949 | 1,959 | 2,051 | 2,138 |
| While no request waits, a lane may take twice the latest latency | 1,665 | 0 | 2,166 | 1,915 |
| And the window follows the cost in flight (chosen) | 0 | 0 | 0 | 1,866 |
| Until the queue counts as overloaded, instead | 0 | 0 | 0 | 79 |

The last row breaks the bounds on the wait under true overload. The leader cannot tell the two causes apart at their onset, so the allowance costs
a longer wait in the first seconds of an overload. It is at most 0.5 s, and gone 3 s after requests begin to wait. The table used 0.8 s.
A sudden delay of every lane by more than 0.3 s still causes refusals.

A coordinator also waited up to 280 ms for an owner that is always slow, before it logged any other. It now waits 30 ms, or half the lane's
age, after seven eighths have replied.

## A slow coordinator

Any entry of a primary, however late, made its secondaries stop asking at the dispatch. Four coordinators, 60 statements a second, and
a p50 and p99 of 118 and 144 ms without a fault:

| One coordinator | Before | Only a timely entry counts | Three quarters must be timely (chosen) |
| --- | --- | --- | --- |
| Runs once every 20 to 200 ms | 244, 400 | 230, 376 | 124, 271 |
| Has links with 20 to 200 ms of delay | 238, 490 | 123, 344 | 122, 338 |
| Has links with 5 to 50 ms | 238, 364 | 181, 352 | 123, 230 |
| The second, while an owner is offline | 362, 611 | 371, 618 | 351, 609 |

The p99 misses its target of 1.5 times the normal one. A query that joins through the slow coordinator waits 200 ms before it asks another.
The last row cannot improve while an exclusion needs the reports of both coordinators.

## After a restart of all coordinators

They excuse every absent owner for 4 s, and the client's repeats ended after 0.6 s. So one offline owner failed every query. The client now retries
an excused owner within its round, for up to 5 s. More rounds would have been charged against owners' rate limits.
