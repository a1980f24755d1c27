# The main job collapsed at 80 queries a second

## Problem

With 4,000 owners on one machine of 32 cores, `abfe360` had a median of 6 to 18 s at 80 queries/s, and four times the bytes of
`d04b6dd`. About 1% of statements with `GROUP BY owner_id` saturated the network at 30 queries/s.

## Method

Four coordinators, 4,000 owners of 200,000 to 600,000 rows, 20 appends a second, 1.5% of the owners down, the simulated WAN, and 17 s
of the realistic workload after 5 s of warm-up. The machine was otherwise idle, and the build had no link-time optimization. A
temporary patch counted retries and duplicates, and switched single changes off. Each row is one run. Times are of answers only.

| Step | Offered | Answered | p50 | p99 | MB | Late owners a query | Results received / used | Refusal p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The rule by owner, and the hedges | 80 | 57% | 8.6 s | 20.6 s | 3.23 | 707 | 1.19 | 1.2 s |
| Also rounds of up to 200 ms, without row proofs | 80 | 53% | 9.6 s | 28.2 s | 3.57 | 1,002 | 1.23 | 2.1 s |
| Also at most two lanes in flight, with row proofs | 80 | 51% | 21.6 s | 33.8 s | 4.13 | 980 | 1.20 | 1.5 s |
| The three changes below, rounds of up to 200 ms, without row proofs | 80 | 87% | 1.8 s | 3.6 s | 1.04 | 8 | 1.00 | 179 ms |
| The same with rounds of up to 400 ms | 80 | 82% | 1.6 s | 2.9 s | 1.06 | 3 | 1.00 | 126 ms |
| **Rounds of up to 300 ms, with row proofs** | 80 | 94% | 1.8 s | 3.9 s | 1.11 | 6 | 1.00 | 143 ms |
| The same | 50 | 100% | 0.63 s | 1.6 s | 0.94 | 9 | 1.00 | |
| The same, at most three lanes in flight | 160 | 43% | 1.9 s | 3.8 s | 1.01 | 4 | 1.00 | 172 ms |

Rows 2, 4 and 5 ran while the host was busy. At twice the rate, goodput is 90% of that at 80, and an answer has no more bytes.

## Causes

The diff of the round path holds no single cause. On 500 owners, both commits used the same processor time within 7%. The machine is
at its capacity at 80 queries/s, and beyond that three loops added load:

1. **The last eighth of every slow lane was late.** Congestion meant that one in eight connections was overdue, so it ended just before
   the lane did. Every analyst of the lane retried those owners, and each of them sent the lane again. Now an owner is late only after
   the other results of its lane have stopped for half of the time that they took.
2. **A slow lane became many log entries.** Coordinators submitted roots every 10 ms. Each entry costs each request a log proof, and each
   analyst a checkpoint's signatures. That, and not repeated results, was most of the bytes: duplicates were only 20%. Now a
   coordinator merges outcomes for half of the lane's age.
3. **The load generator verified 1,024 answers at once.** They outlasted their checkpoints and joined new rounds. The limit is now 256
   on 32 cores.

These three were measured only together, for lack of machine time. The column of late owners belongs to the first, and the bytes at
an unchanged share of duplicates to the second.

## Wrong guesses

- *Hedges repeat whole lanes.* They do, after one idle second, and they no longer do so when all coordinators are behind or a result has
  arrived. But the first row already has that change. The run without it exceeded its timeout.
- *The fixed cost of a round saturates owners.* Longer rounds alone gained nothing (row 2), because the limit of four lanes in flight had
  already lowered the rate to seven a second. They remain because they shorten the queue in a model of that cost.
- *Fewer lanes in flight shorten the queue.* The queue was not at the owners (row 3).

## What remains

An answer costs about 93 ms at the analyst, 220 ms on the owners' connections and 50 ms at coordinators, so 32 cores serve about 70 a
second. Only a cheaper result path raises that. A run of 40 s at 80 queries/s, on another seed, answered 78% at a median of 2.8 s and a
p99 of 5.2 s, and refused the rest within 0.8 s at p99.

## Admission of row proofs

| Option | Result |
| --- | --- |
| Coordinators predict from the intervals between proofs (before) | No prediction before the first proof, none about the other coordinator's tasks, and one rate for all statements |
| Owners advertise a credit, which coordinators spend | Not built. Two coordinators spend it at once, and it is stale by a round trip |
| **The owner decides, and the coordinator checks that it may** | One ledger has all jobs, their costs and the measured speed. A refusal takes one more round trip to the owner |

The client exempted any session that had received a proof in the last 10 s, so that its batches were not refused. Now a declined query
waits only if its own session has another query at that owner.

**Challenges were a fourth loop.** At first every refusal for a backlog challenged the owner, as before. One core with proofs of 3.6 s
then answered 6 queries in 30 s, and 4 took over 10 s. An owner of 50 million rows beside the 4,000, at 40 queries/s, used 522 s of
processor time in 81 s and had 17% of all queries refused; answers that needed no proof had a p99 of 3.0 s, and the longest wait was 49 s.
Now one refusal in 100 leads to a challenge. That change has not been measured on an idle machine. A lower priority for challenges
was rejected, since an honest owner could then miss their deadlines.

## Partial proofs

A differing partial proof is no evidence against a claim, because no claim names its scan. Extending fraud proofs to restricted scans
would put the restriction into every verifier. The client asks for the whole proof instead, so only liars cost more.

## The limit of admission

The first limit was 5 s. On a quiet machine, the fault test with a dishonest coordinator then refused two queries for a backlog, while
every admitted query ended within the promised 10 s. So the limit refused work that the owners could do in time. It is now 8 s. Its
effect on waits at a very large owner is unmeasured.
