# From rows to cells

## Problem

The full query mix collapsed, and the owners were the first suspect. Each view had its own builder, which evaluated its
filter and mapped its keys on every row. Learning 100 code sets declares 300 views at once. On 3M rows, 240 of them took
3.2 s of CPU, and 100 simulated owners share 4 cores and build every 10 s. The same builders made a cluster take 8 minutes
to start, just as the default catalog grew from 86 views to 229.

Times are CPU time of one owner with 3M rows, regenerating the rows included, from

```text
cargo run --release -p vfq-sim --example build_benchmark
```

on shared AMD EPYC VMs with AVX-512, built without link-time optimization. One binary varied by up to 50% between runs,
and took more than twice as long when all four cores of a VM ran it. So only large differences mean anything.

## Roofline

These are estimates. A scalar table lookup costs about 0.5 ns, and a vectorized step about 0.1 ns a row.

| Work | Least operations for each row | Floor | Reached |
| --- | --- | --- | --- |
| Generating 9 columns | 5 random words, 5 lookups | 12 ms | 26 to 38 ms |
| 70 filtered views | The above, 4 lookups for the two code columns, and about 10 for the rows that the filters select | 40 ms | 136 to 194 ms |
| 229 standing views | 190 grid increments, 40 sorts of 3 passes, and 27M cells to encode and hash | 1.5 s | 3.6 to 6.7 s |

## Backfill

| Change | Rows alone | 1 view | 20 views | 70 views | 80 code sets | 940 views |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 237 | 228 | 517 | 1,198 | 3,232 | 12,830 |
| 1. Generate columns, not rows | 42 | 42 | 304 | 1,297 | 8,203 | 24,364 |
| 2. One pass for all views | 26 | 30 | 157 | 371 | 476 | 3,331 |
| 3. Number values once | 26 | 28 | 138 | 184 | 337 | 1,464 |
| *The final catalog, which leaves other views to demand; a busier VM; medians of 3 alternating runs* | 43 | 62 | 160 | 244 | 397 | 1,779 |
| 4. SIMD for narrow columns | 30 | 40 | 100 | 146 | 317 | 1,215 |

All are in ms. Changes 2 to 4 did not touch the generator, so the first column shows how much of their gain may be
noise. Change 4 also took a real owner from 0.45 to 0.29 core (below).

1. The generator draws five SplitMix64 words a row in vector registers, samples codes from branch-free alias tables, and
   skips columns that nobody asked for. The distributions are the same and the rows are not. Many views got slower at
   first, probably because batches shrank from 131,072 rows to 4,096 and each builder's tables left the cache between them.
2. A value has a 64-bit mask of the filters that it does not falsify, so a row costs one lookup for each attribute and 64
   filters. Transposing the masks gives a bitmap for each filter. A view reads only its own rows, packs their key ranks into
   a word, and counts in a grid or sorts. No hash table is left on the path of a row.
3. The profile of change 2 was half cache probes: one for every level of an attribute, and one for every 64 filters. Now a
   value is probed once for a code, and everything else indexes a table by that code.
4. Up to 12 boundaries are compared directly on raw integers, and a narrow range of integers is numbered by subtraction.

The first guess was that grouping would dominate. With 70 views it was under 5%: nearly all of a pass is the fixed cost of
looking at each row once.

Writing the generator's loops with `collect`, to avoid zeroing their output, made them 3 to 4 times slower. The loop then
presumably lies outside the function that is compiled for AVX-512.

## Builds beside proofs

100 owners of 1 to 5M rows on a 4-core VM served the full mix at 300 queries/s, with the 10 s interval of a 4,000-owner
network. The policy of the building threads changed every 20 s. Each figure is one such period after the first 100 s.

| Policy | Seconds that proof threads waited for a core, in 15 s | Standard p50, ms | Standard p99, ms |
| --- | --- | --- | --- |
| Niceness 3 | 24, 22, 21, 19 | 88, 71, 52, 49, 59, 136 | 526, 460, 163, 174, 233, 1,434 |
| Niceness 3 on two of the cores | 19 | 43, 39, 44 | 122, 134, 130 |
| Niceness 3, yielding after each batch | 13, 15 | 46, 49, 35 | 153, 180, 126 |
| `SCHED_IDLE` (chosen at first) | 9, 10, 10 | 34, 33, 48, 47, 36, 59 | 109, 132, 161, 806, 97, 182 |

Niceness 10 and 19 were little better than 3 in an earlier run with saturated cores: 11 to 14 s of waiting in 9 s, against
5 to 6 s. A waking thread preempts an idle one at once, but waits for the end of any other's time slice. Two cores would cap
a demand of 1.8, and yielding does nothing for stored rows, whose batches are as long as a time slice.

Idle time can be nil. So a build that has not finished after 5 s and 1 µs a row is repeated at niceness 3, as are all builds
of the next 30 s. An owner has one build in flight, which takes the views that are pending when it starts, so the backlog
is bounded by the catalog.

**The idle policy was later removed.** With a load average of 130 on 20 cores, one idle thread was not scheduled for 17 s,
and 60 other threads of its process were blocked as long, presumably on the kernel's lock for the address space. Builds now
run at niceness 3 and yield after each batch. The two were compared on 40 owners of 2.5M rows that built continuously on 2
cores, in one run of 25 s each:

| Policy | Standard p50 / p99 at 60 queries/s | At 150 queries/s | Seconds that proof threads waited |
| --- | --- | --- | --- |
| `SCHED_IDLE` | 21 / 133 ms | 53 / 524 ms | 3.7, 5.6 |
| Niceness 3, yielding | 17 / 72 ms | 36 / 517 ms | 4.0, 6.9 |

The same runs found four other delays:

| Finding | Fix |
| --- | --- |
| After each append, a proof thread walked the new trees to measure them: about 14 ms | The worker measures them |
| Expired versions were freed on a proof thread, under the lock that proofs take | They are freed on another thread. Not measured |
| The 10 s interval ran from one publication to the next start, so queueing and building lengthened every cycle | It runs from start to start. Not measured |
| The cost model charged so much for a filtered view that each owner would have written a snapshot every few minutes (estimate) | Recalibrated to about every 30 minutes at 3M rows |

In both runs, the two coordinators refused 3 to 6% of all queries as overload, all between 40 and 120 s, while the code
sets were being learned. They shared 8 cores with 800 sessions and the registry. The cause was not established.

## Standing views

| Change | Result | Kept |
| --- | --- | --- |
| Changes 1 to 3 above, 86 views | 8.9 s to 2.4 s. 100 owners start on 4 cores in 94 s instead of 8 minutes | Yes |
| Deriving coarse views from shared finer groupings, 236 views | 3.2, 2.9, 2.9 s against 3.7, 2.9, 2.9 s. Single runs: 27.0 against 25.8 s at 30M rows, 1.0 against 1.3 s at 1M | No: [experiments/rollups](../experiments/rollups) |
| Partitioning large sorts by a leading byte | Median of 12 runs, four at a time: 9.3 s against 8.6 s | No |
| Reading 8 keys before incrementing their slots | In isolation, 8.2 ms to 5.1 ms for a grid of 2M slots | Yes |

Rollups looked like the largest gain, since 190 of the views are small. But counting a small view directly takes a few
milliseconds, and the grouping that covers several of them has a grid that misses the cache. The time is in the 40 sparse
views: sorting them and building their nodes.

With 229 views, 100 owners start in 243 and 286 s (two runs). They resumed from their snapshots in 110 s, which included
building again the on-demand views of 5 minutes of the full mix.

## One owner of 50M rows

A 3.4 GB CSV file in the page cache, on a 4-core VM. Reading the file takes 25 s of each load. Each figure is one run.

| Change | Views | Passes | Load | Peak RSS |
| --- | --- | --- | --- | --- |
| One pass for all views | 85 | | 65 s | 1.05 GB |
| The full catalog; SIMD bit unpacking; rollups | 236 | | 186 s | 2.05 GB |
| No rollups; cells of 24 bytes instead of 64 while a tree is built | 229 | over 20 | 184 s | 1.32 GB |
| Cells compressed between segments, and merged block by block | 229 | 3 | 94, 99 s | 1.37, 1.32 GB |
| SIMD for narrow columns | 229 | | 84 s | 1.28 GB |

The cells of all views would take about 3 GB, so views that do not fit wait for another pass. A pass decides that at its
first segment: by the Good-Turing estimate, a view's cells grow as its rows to the power of the share of cells with one row.
The remaining peak is the largest view while its tree is built. Making other large views wait before they group their rows
did not lower it (1.47 GB against 1.47 to 1.56 GB). Freeing the committed trees first took an audit from 1.61 to 1.46 GB.

At 300 queries/s of the full mix, with an append a minute and a backfill every 10 s:

| Change | Cores | RSS |
| --- | --- | --- |
| Changes 1 to 3 | 0.45 | 0.42 GB |
| Change 4, and short texts looked up as words | 0.29 | 0.39 GB |
| Those words packed without a loop | 0.27 | 0.43 GB |

**The target of 0.25 core is missed.** Proofs take 0.05, and nearly all the rest is the scan, at about 45 ns a row. A
quarter of the scan decodes and numbers the dictionary that each block of 65,536 rows has for itself. One dictionary for each
load would remove that, and is the next thing to try.

Two cheaper attempts failed. On a faster machine, a scan for one view with five filters took 1.15 s of CPU:

| Change | Scan | Kept |
| --- | --- | --- |
| Each dictionary stored as one text, sorted by length; lookups in a loop of their own; no zeroed buffers | 1.02, 1.09 s | No |
| Blocks unpacked 8,192 rows at a time, to stay in the second-level cache | 1.14, 1.18 s | No |
| Neither, measured again later | 1.01, 0.90 s | |

## Memory of simulated owners

An owner host's RSS grew for minutes under load, which looked like a leak. A heap profile of 100 owners with 1M rows and
the compact catalog, after 7 minutes and 900 views, showed none:

| MB for each owner | Use |
| --- | --- |
| 13.6 | Standing views |
| 6.5 | Versions of the last 60 s |
| 3.3 | The owner's copy of the catalog, the only part that still grew |
| 1.3 | Maps and roots of on-demand views |
| 6 | The allocator. jemalloc, or no huge pages, lowered the RSS by about 5% |

A catalog held each code set six times: twice for each of its three views. It now holds it once. After 6 minutes the
RSS was then 2.88 GB instead of 3.18 GB (one run each).

## Proofs of larger owners

Three clusters had 10 owners each, half of them pharmacies, and the full catalog. After 30 s of code-set queries, each ran
`vfq bench --seed 2 --run 1 --rate 150 --seconds 40 --no-proof-cache`. The table gives the mean bytes of one owner's proofs.

| Class | Queries | 3M rows | 15M rows | 50M rows | Projected to 4,000 owners with 60 billion rows |
| --- | --- | --- | --- | --- | --- |
| Standard | 4,808 | 454 | 478 | 494 | 1.9 MB |
| Code set | 720 | 464 | 583 | 515 | 2.3 MB |
| Wide | 400 | 2,756 | 3,614 | 4,580 | 14 MB |
| Heavy | 61 | 3,614 | 4,151 | 4,573 | 17 MB |

The projection is 4,000 times the figure at the mean size of 15M rows. Proofs grow more slowly than rows, so owners of mixed
sizes should give a little less. It also overstates wide queries: a network of 4,000 owners would give the largest of them an
on-demand view. The code sets' higher figure at 15M rows than at 50M was not investigated.

## The independent row scan

The benchmark checks answers by interpreting the SQL on regenerated rows. That took 88 ns a row. The figures are ns a row,
over 8 statements of each class.

| Change | Standard | Code set | Wide | Heavy |
| --- | --- | --- | --- | --- |
| The faster generator | 43 | 37 | 48 | 43 |
| Only the statement's columns; each conjunct sees only the remaining rows; groups in a trie | 10 | 8 | 22 | 22 |

It still shares no code with the planner or the builder.
