# Overload

The client's limiter and the coordinators' admission requests that this entry describes were later replaced by
[the admission of rounds](rounds.md#admission).

## Problem

The full cluster sustained 400 queries/s. At 800 it refused 0.5%, and the standard p99 was 5.8 s.
Where coordinators did refuse, goodput fell: 14 of them answered 495 queries/s of 500, but 345 of 850.

The ideal is goodput at capacity, a queue just long enough to keep the bottleneck busy, and a refusal
within one round trip (40 ms).

## Where the queues were

The guess was "on the analysts' machines". The per-query records of the full-size runs show two queues.

| Standard class, ms | 300 queries/s | End of the burst of 900 | Conclusion |
| --- | --- | --- | --- |
| p1 of all queries, WAN | 210 | 730 to 1,020 | A queue that every query passes, so on the servers |
| The same, LAN | 70 | 650 to 740 | It is not the simulated link |
| p50 of single generators, WAN | | 950 to 5,070 | A second queue on each generator, which makes the tail |

The queries that were refused after 30 to 50 s had not been refused for overload. They had waited for
a view, and then lacked coverage.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each coordinator refused each request by itself. A query that some refused still cost the others their work, and was retried through second coordinators | Refusals took up to 10 s | The client asks a sample of congested coordinators once, before the query |
| The refused fraction was proportional to the age of the oldest request, which follows the load only after that age | Goodput of single seconds ranged from 110 to 394 under one load. Estimated loop delay 500 ms, time constant 130 ms | The fraction tracks the measured throughput. The backlog only adjusts that target |
| A shard's clock skips the time in which it does not run, so a starved coordinator saw little of its queue | In a trace, periods of 100 ms took up to 400 ms | Control runs on real time, and scales the backlog |
| A stall looked like load | Pausing all owners for 0.5 s at 200 queries/s refused 49 | Both the latest reply and the oldest request must be slow, and the queue must not shrink |
| Nothing bounded an analyst's machine | No run drained within 25 s of its end | An adaptive limit on the process's fetches |

## Each mechanism by itself

Eight cores of a shared 32-core VM, whose speed varied by a factor of two between runs. 600 owners of
10,000 to 20,000 rows, 7 coordinators, 150 sessions, the simulated WAN, and
`--classes standard,heavy --standing-only --checks 0 --seed 7 --rate 150,1000,1000,150 --seconds 6`.
The bottleneck has two cores (owners) or one (coordinators; six generators). Figures are for the second
6 s at 1,000 queries/s, with both runs where there were two. Goodput counts the answers that arrived in
that time. The final code has the entry rules of [the last section](#what-failed). The first four changes
above were not measured apart.

| Bottleneck | Mechanism | Goodput | p50 ms | p99 ms | Refusal p99 ms | p99 of the first 6 s |
| --- | --- | --- | --- | --- | --- | --- |
| Owners | Before | 421, 508 | 1,934, 1,354 | 3,305, 2,225 | 2,732, 1,150 | 4,054, 1,774 |
| | Admission | 470, 433 | 706, 387 | 1,380, 1,104 | 352, 185 | 1,938, 1,781 |
| | Limiter | 447, 544 | 354, 562 | 842, 1,184 | 22, 298 | 2,582, 2,324 |
| | Both | 511, 458 | 528, 694 | 948, 1,561 | 127, 246 | 1,374, 1,311 |
| | **Final** | 575 | 612 | 1,171 | 330 | 920 |
| Coordinators | Before | 324, 166 | 3,042, 1,349 | 3,541, 7,529 | 3,161, 1,361 | 7,838, 10,934 |
| | Admission | 409, 368 | 434, 641 | 816, 1,149 | 121, 122 | 2,429, 1,238 |
| | Limiter | 497, 520 | 405, 477 | 598, 678 | 22, 20 | 2,057, 2,075 |
| | Both | 407, 331 | 449, 516 | 785, 739 | 109, 94 | 2,334, 1,471 |
| | **Final** | 641 | 523 | 700 | 20 | 1,096 |
| Analysts | Before, or admission | Did not drain | | | | |
| | Both | 231, 268 | 477, 452 | 934, 978 | 187, 120 | 2,497, 3,647 |
| | **Final** | 209 | 501 | 865 | 226 | 2,231 |

At 150 queries/s, the p99 was 230 to 780 ms. So admitted queries have two to four times the normal
p99, and more in the first seconds.

The limiter alone also protects the servers here, and better, because two processes send all queries.
It cannot do so for 800 analysts with one query each, so both mechanisms stay.

With the final code and 8 s at each rate, confined owners refused nothing up to 500 queries/s, and had a goodput
of 522 at 1,200. Confined coordinators refused nothing at 400 and 2% at 500, and had a goodput of 431 at 1,200.

With the final code at 200 queries/s, none of these caused a refusal: all owners paused for 0.5 s, three
coordinators paused for 0.7 s, one paused for 4 s (three times), and one killed. Packet loss and a
bandwidth cap were not tried.

## A larger cluster

`experiments/overload/run.sh` of commit `8be4733d` on an idle VM of 32 cores: 2,000 owners,
14 coordinators, and 20 s at 1,000 queries/s between two times 10 s at 300. Commits `c6e0d2c` and `2ee36a8`
ran alternately, three times each. Cells are ranges for the second 10 s at 1,000. At 300, the p99 was 500 to 690 ms before.

| Bottleneck | | Goodput | p50 ms | p99 ms | Refusal p99 ms | p99 of the first 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| Owners | Before | 509 to 535 | 988 to 1,063 | 1,483 to 1,744 | 483 to 842 | 1,207 to 2,280 |
| | After | 432 to 560 | 390 to 401 | 855 to 1,368 | 65 to 123 | 973 to 1,215 |
| Coordinators | Before | 252 to 431 | 1,305 to 2,608 | 2,938 to 7,353 | 1,420 to 3,680 | 5,271 to 6,661 |
| | After | 344 to 379 | 397 to 467 | 871 to 1,194 | 72 to 80 | 1,504 to 1,655 |

A long queue makes larger batches, so a short one can cost goodput where owners are the limit. The
scenario for analysts finished on neither commit. These runs also showed the first two failures below,
and were not repeated after the fixes. A third of the analysts' scenario was: four generators on one core, at 200
queries/s, answered 80 with a p50 of 663 ms and a p99 of 1,216 ms, and refused the rest within 122 ms at p99.

## Queries that outlive their checkpoint

On a starved machine, one generator held 200 to 400 admitted queries and finished 3 in 40 s. Each round of a query took
longer than a checkpoint stays fresh, so all of them refetched, and missed the next checkpoint too. Such queries now
continue 12 at a time (on two cores). With 250 heavy queries at once over 300 owners, on a core shared with eight busy
loops, 51 were answered before and 244 after (one run each). The other six failed for lack of a fresh checkpoint.

A bound on all fetches was rejected by reasoning: one session's slow link, or a stalled owner, would hold every permit.

## What failed

- **Starting congestion at the target backlog of 60 ms.** At 300 queries/s, about 80% of capacity, the
  confined coordinators refused 0.5 to 4%. It now starts at 120 ms.
- **Doubling a first sync's attempts whenever no bytes arrive.** On a starved machine the reply had
  arrived and was being verified, and further copies made 4 to 9 of 12 generators time out, against 0 to 1
  before. Verification now counts as progress.
- **Sampling a fetch's latency when it ends.** A paused coordinator held all samples back while the
  fetches piled up, and 25 queries were refused. A fetch now reports when half of its coordinators have served it.
- **Calling fetches slow at twice their baseline of about 100 ms.** Batching adds that much without any queue
  that a limit could shorten, so the limit kept falling, and goodput went from 616 to 277. The margin is now 200 ms.
- **Waiting for five samples and two periods.** A machine that shares its CPU finishes almost nothing
  at three times its capacity. In a model, 179 fetches piled up and took 5 s. Growth is now also tested at each admission.
- **Raising the capacity to every new maximum of the throughput.** Batches make that noisy, and the
  fraction swung between 0.3 and its ceiling. The capacity is now a slower mean.

Two designs were rejected by estimate. Pushing the fraction to every session would cost a coordinator
4,000 messages a second. Attaching it to replies is free, but sessions query once a second, which is
too old for a queue of 60 ms.

## What is left

- The queries of the first one to two seconds of a sudden overload are admitted. That is the price of
  ignoring stalls. Refusals also continue for about a second after the load ends.
- Up to an eighth of the owners can be overloaded without any refusal, and every query waits for them.
- A batch that takes seconds to submit looks like overload. Of 1,192 heavy queries at once on one core, 66 to 72% were refused.
- A refusal ignores the query's cost. Refusing large answers first would answer more queries.
