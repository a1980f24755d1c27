# Requesting row proofs from a round's first results

## Problem

At full size, 3.5% of the statements need row proofs, which added 346 to 500 ms at the median. By the workload's mix, about a quarter of those statements need only
[certain proofs](proof-overlap.md). The others started theirs after the last log proof, although nine tenths of the results were known 100 to 400 ms earlier.

All figures are from real processes with the simulated WAN, on 12 cores of a Xeon VM with AVX-512. Compilers at niceness 19 kept its load at 80 to 200 on 32 cores.

## Where the time goes

`VFQ_LOG=timing=trace` logs each step of a proof. These are 60 statements of the workload's `few_owners`, each on one of 64 owners with 1 to 5 million rows,
one at a time and with the segments evicted from the page cache.

| Step, ms | p50 | p90 | Limit |
| --- | --- | --- | --- |
| From the request to the start of proving, with the owner's round trip | 43 | 44 | 40 |
| Reading the rows, cells, marks and trees | 15 | 27 | |
| The argument | 43 | 117 | 6: its CPU time on 12 cores |
| From the finished proof to its arrival, with the analyst's round trip | 75 | 84 | 70, for 63 kB |
| Verification | 14 | 27 | |

So queues, batching timers and the start of threads cost about 3 ms. With up to 20 proofs for each statement on the same cores, the argument took 189 ms and the verification 28.
One thread proves the median statement in 75 ms, or in 50 without pending retractions. The profile is as flat as before.

**Threads do not help on busy cores.** While compilers filled every core, the mean proof took 101 ms on one thread, 109 on four and 102 on eight, with 89, 114 and 135 ms of CPU time.
A proof joins its threads hundreds of times, and each join waits for a thread that has lost its core. A host that takes time from a VM should act likewise, which was not measured.

## The change

The client applies the rule to the results so far, logged or not, once three quarters have arrived, and again whenever two thirds of the rest have. It scales the share by the rows that are
pending. It requests the named proofs, whole or partial, and cancels those that a later prediction or the final rule does not name. The final rule alone decides what an answer needs.
A statement whose largest contribution to each group is within the rule costs only a summary of its groups.

| 54 realistic statements with proofs, two runs of each build | Before | After |
| --- | --- | --- |
| Added by proofs, p50 | 241, 217 ms | 99, 69 ms |
| Added by proofs, mean | 448, 389 ms | 308, 250 ms |
| The whole answer, p50 | 639, 640 ms | 578, 500 ms |
| The analyst's CPU time, p50 | 38, 37 ms | 38, 46 ms |

That network has 210 owners of 200,000 to 600,000 rows, with 3% specialty clinics. A tenth of its owners are paused for 190 of every 210 ms, to give rounds a tail, so their own proofs are slow too.
Without a tail, the gain is only the time to log an entry. It was not measured at full size.

**Costs.** A wrong prediction wastes a proof, which counts in the owner's query log and can delay the right one by its proving time. A partial proof is wasted if its keys change. Neither rate was measured.

Two smaller changes were not timed by themselves:

- A process derived the verifier's generators in its first verification, which takes 25 ms. It now does so during its first request.
- Proofs on 8 threads use 330 MB in turn, and the owner purged its free memory whenever it had grown by 256 MB. At full size, a third of the provers' samples were page faults.
  The limit is now a quarter of the resident size, if that is more.

## Not kept

| Option | Result |
| --- | --- |
| Spin instead of `sched_yield` in the threads' waits | 113 to 131 ms, against 100 to 133. The guess was that each yield gave a time slice away |
| Pin each thread to a core | 141 to 155 ms, against 121 |
| Stream parts without a round trip for each | Not built. Only 1 to 2% of the proofs exceed one part, and the others would gain about 10 ms |
| Ask all owners of a statement on up to 40 of them at its start | Not built. A network of 40 owners would prove every answer in full |
| A lower priority for costly proofs | Not built. Deadlines assume equal shares, so cheap proofs could get an honest owner excluded |

## What stands in the way

After its result is known, a proof needs 110 ms of round trips and transfer, 60 to 200 ms of proving, and 15 to 30 of verification. A prediction hides that only behind a tail of the same length.
