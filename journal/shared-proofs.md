# One row proof for an analyst's waiting queries

## Problem

In the fault tests, 12 small owners each prove 23 queries a second. [A cheaper proof](small-proofs.md) left that at about 18 cores of a
slower machine, where three tests failed liveness. Under overload, retries raised the cost of each answer, so a backlog never cleared.

All figures are single runs of the test build on an EPYC with AVX-512. Other work kept its load average at 100 to 600, so a core had about half
its idle speed, and equal runs differ by 20% or more. Runs had a raised priority. Instruction counters were not available.

Seed 3 took 200 CPU s: 68% for proofs, 18% on asynchronous threads, which mostly verify. No function had a large share.

## What a proof costs

Median CPU ms for statements of the run:

| Rows | Instructions | 1 scan | 10 scans |
| --- | --- | --- | --- |
| 8,500, unsorted | AVX-512 | 28 | 60 |
| 8,500, unsorted | AVX2 | 66 | 140 |
| 40,000, of which 33,000 sorted | AVX-512 | 31 | 112 |
| 40,000, of which 33,000 sorted | AVX2 | 70 | 355 |

Key tables and their lookups are 50 to 64% of a proof, and depend on the columns but not on the number of scans. In a sorted table a batch opens the
chunks of all its scans, so each further one costs about 7 ms at 40,000 rows. Sharing therefore ends at 131,072 rows, an estimate of where it stops paying.

## Steps

Seed 3 on five cores, each step on top of the previous ones:

| Change | Provers' CPU s | Slowest query | Liveness |
| --- | --- | --- | --- |
| None, on 16 cores | 136 | 1.3 s | Passes |
| None, on 6 cores | | 53 s | Fails |
| One proof for an analyst's waiting scans at one version | 76 | 18 s | Fails |
| Also across versions, and twice the waiting requests | 104 | 36 s | Fails |
| Pauses under contention, one lasting thread for each proof, later verification of shared proofs, and no huge pages in `vfq query` | 62 | 8.6 s | Passes |
| The steps below | 53 | 5.6 s | Passes |

**Versions.** An owner appends 1.7 times a second, so a session has only 2.4 queries at one version, however long its backlog. An append keeps the earlier
segments, so a public factor restricts each scan to those of its own root. Holding a session's queries for a common round would need no new
format. It was rejected untried, because it does not help separate `vfq query` processes.

**Wrong guess: a queue makes large batches by itself.** Batches stayed at 1 to 4 requests. Provers took every cycle that they could, analysts could not
verify their many proofs, and so the backlog formed at the analysts. An owner now pauses for 32 times as long as its proofs wait for a core, and at most 1.25 s, which fits
the coordinators' deadline. It pauses only for an analyst with concurrent requests. The four changes of that row were not measured apart, except that zeroing huge
pages fell from 10.0 to 0.6 CPU s in `vfq query`.

| Further change | Its own gain |
| --- | --- |
| A session waits for each shared proof's verdict, instead of verifying under one lock | Seed 2 kept up until second 40 on six cores, against second 8 on five. The lock's share of that is unknown |
| One batch and one pause for both coordinators, so that hedged requests do not split a batch | Not measured apart |
| The sumcheck skips products with a zero factor, and extrapolates those of low degree | Proving: 9% with AVX-512. With AVX2, 3% for one scan and 24% for ten. Both builds shared one core |
| The verifier merges the terms of key weights, reduces five products at once, and adds a small proof's points to the generators' sum | Verifying in a batch: 9 to 16%, measured likewise |

## Result

**The aim of five cores is missed for seeds 1 and 2,** at least on busy cores. No idle ones were available.

| Run | Cores | Slowest query | Liveness |
| --- | --- | --- | --- |
| Seed 1 | 6 | 9.9 s, during an outage | Passes |
| Seed 1 | 5 | 12.5 to 15.5 s, during outages | Passes twice, and twice has 1 to 4 violations |
| Seed 2 | 8 | 5.1 and 5.2 s | Passes twice |
| Seed 2 | 5 and 6 | | **Fails** from second 36 to 56, at 20,000 to 30,000 rows |
| Seed 3 | 4 and 5 | 4.0 to 8.4 s | Passes |
| Seed 4 | 4 | 3.2 and 7.9 s | Passes twice |
| Seed 61204, `registry-majority-loss` | 5 | 9.2 s, during the outage | Passes |

Seed 1 on five cores and seed 3 on four failed badly in one further attempt, in which a third of the CPU time was the kernel's. On five busy cores, the servers and analysts
take about 2.2 outside proving, and the further scans of seed 2 take 1.9. Longer pauses cannot lower either.

## Privacy

Only one analyst's requests share a proof, because [sharing among analysts](proof-latency.md#one-proof-for-several-analysts) shows them each other's statements. A query keeps its own cells and discards the
argument, so saving and fraud reports need a separate proof. The owner logs every scan of a shared proof, even if its request was cancelled.

## Not kept, or not built

| Option | Gain | Why not |
| --- | --- | --- |
| `MIMALLOC_PURGE_DELAY=10000`, with or without huge pages | 4% and none, measured | Within the noise, and it holds memory |
| Separate batches for scans with and without a code filter | None: 76 and 78 ms, against 97 for both together | It is slower |
| Skip a product's leaves in the chunks that it cannot select | 7% of a large batch, estimated | Too little |
| Embed the generators | 7% of a `vfq query`, estimated | Decompressing them takes half as long as deriving them |
| Merge unsorted segments sooner | Up to a quarter of the positions, estimated | Each merge adds a proof to the log |

## Admission at a large owner

With four analysts and one core for 2 million rows, 7 of 90 queries took over 10 s. The optimistic prior was suspected, wrongly: a proof had been measured by then. Admission had
assumed that no other analyst asks again while a queued job waits. Expecting each to repeat its last request left 4. Also counting the job that the second coordinator always gets admitted left none,
but the run then answered 21 queries instead of 30.

That model also refused two queries of seed 4 on four cores, although none took over 5.2 s: it scaled one scan's estimate by a whole batch's time. A batch is now refused only while an admitted job is late.
