# Entries, the length of rounds, and admission

## The problem

The leader closed a round at most once in a tick of 50 ms, checked a tag for each owner, and built a tree over the result roots.
With blocks it logs one entry for each coordinator instead, and a round should last 25 ms. But on one machine a lane costs 4,000
owners 70 µs each, which is 8.75 ms of 32 cores, and a statement about 3.75 ms. By arithmetic, rounds of 25 ms then need 110% of the
machine at 200 queries/s, and rounds of 100 ms need 84%. So no fixed length works.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How does the leader know a round's index and versions before the commit? | Guess from the last checkpoint, or apply each batch to a second state as it is proposed | The second state. It costs a second application of each write, without hashing a root. It also judges entries at once, and lets a new leader close rounds before its first checkpoint |
| Where do nodes check a coordinator's signature? | Before they store the batch, as for writes, or when they apply it | When they apply it. A forged entry is then dropped like any rejected one, and a batch without writes needs no second thread |
| What makes a resubmission harmless? | Remember every entry, refuse one without a new owner, or remember each coordinator's latest | The latest. The first lets a coordinator fill the memory. The second refuses a restarted coordinator, which must log its owners again under new salts |
| What does a seal hash? | All 400 open rounds with their owner sets, or a cached digest of each | The digests |

A round lasts 25 ms plus the time by which recent fast lanes have exceeded the base latency, less 10 ms, and at most 100 ms. If the
statements take a share `r` of a shared processor, that settles at `15 ms / (1 - r)`, so the fixed cost always fits into what remains.
A request that finds no lane in flight starts a round at once.

## Figures

These come from the model in `round_tests.rs`: the real queue, owners that share one processor with the costs above, a round trip of
50 ms, and evenly spaced requests. They are not measurements of a cluster.

| Queries/s | Mean round | Longest latency | Answered a second |
| --- | --- | --- | --- |
| 80 | 25 ms | 80 ms | All |
| 150 | 26 ms | 99 ms | All |
| 200 | 45 ms | 135 ms | All |
| 235 | 97 ms | 241 ms | All |
| 486 | 130 ms | 582 ms | 246; the others are refused on arrival |

A queue counts as excess load only after it has not shrunk for 0.5 to 1 s, because the backlog of an election must not be refused. The
requests of that first second therefore wait. At twice the capacity they are answered. A cluster of 300 owners on four oversubscribed
cores got a step to 1,500 queries/s, over ten times its capacity: 9,912 were refused on arrival, but 1,244 only after 4 s in the queue.

## What failed

| Attempt | Result | Repair |
| --- | --- | --- |
| Throughput as the load in flight divided by the latency | The load includes lanes that are nearly served, and the window keeps the greatest sample. Beside an analyst that floods, the others waited 356 ms | Divide by the time in which the network has served that load: 197 ms |
| One weight of 1/4 or 1/2 for the mean queueing time | With a fixed cost of 70 ms, the length oscillated, and latency reached 378 and 455 ms | A weight of 1/2 upward and 1/6 downward: 323 ms |
| A weight of 1/16 downward | Rounds were still long 2 s after a burst | Samples are capped at 100 ms |
| Decay only by samples | After a fault on a quiet network, the next round waited 100 ms. The simulation found it | The mean also decays at each idle tick |
| A window of cost alone | With a fixed cost of 200 ms, small rounds piled up, the window shrank without effect, and 25 of 100 queries/s were answered | No lane starts while a late one has another behind it, and the window allows three base latencies: all are answered |

## Costs

While others use a lane, one analyst gets a quarter of its window. In the model a flooding analyst then got 290 of the 700 free
statements a second, and the others' longest latency was 182 ms instead of 82 ms.
