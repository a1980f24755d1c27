# Where the time goes

The main job at full size: 4,000 owners of 1 to 5 million rows, 300 realistic statements a second, 70 appends a second, 1.5% of owners down and the simulated WAN.
All machines are shared VMs with AVX-512, whose traffic passes through tunnels that use their cores. [Full size](full-size.md) has the questions that each cluster answered.

## Method

`vfq bench --print-samples` gives each query's phases. With `VFQ_LOG=timing=trace`, owners and coordinators log the steps of every 16th round, and
[two scripts](../experiments/time-table) join those logs and sample `/proc/stat`. A lane's times count from its start at each coordinator, so no clocks are compared.
A reply's time is split into the owner's measured evaluation, its bytes at 20 Mbit/s, the simulated round trip, and the remainder, which is time in queues.

**The limit is about 115 ms for an answer without row proofs:** two round trips of 40 ms, two commits of the registry at 4 ms each (a round trip of 2 ms and a sync),
1 ms of evaluation, 1 ms to send a reply, and 24 ms for 300 kB at the analyst's 100 Mbit/s. Verification overlaps that transfer. Row proofs add a further 80 ms of round trips and
about 30 ms of proving, so the limit of the p99 is about 225 ms.

## Before the changes

Commit `59dbe569` with the timing logs, without certifiers. Each column is one run of 40 to 90 s, and no answer was compared with a row scan. Cells with three values are the times at which half, 90% and
all of the owners or coordinators had finished, in the median lane, in ms.

| | 8 coordinators, 24 owner machines | 16 and 48 | 16 and 48, a quarter of the rate |
| --- | --- | --- | --- |
| **An answer, p50 and p99; limit 115 and 225** | **1,471; 6,533** | **Half failed** | **420; 3,986** |
| Joining a round, p50 and p99 | 168; 2,643 | | |
| Receiving the results | 1,218; 5,458 | | |
| Row proofs, for the 3.3% that need them | 614; 4,027 | | |
| Owners: evaluation alone | 0.9, 1.5, 36 | 1.1, 2.5, 48 | 0.2, 0.3, 22 |
| Owners: reply received | 81, 134, 744 | 74, 118, 8,089 | 59, 85, 168 |
| Coordinators: first entry logged | 217, 755, 755 | 291, 939, 1,656 | 137, 159, 181 |
| Coordinators: last entry logged | 797, 1,831, 1,831 | 5,402, 8,216, 8,769 | 233, 296, 311 |
| The first 90% of replies: computing, sending, WAN, queues | 1.3, 0.9, 40, 45 | 1.5, 1.1, 40, 34 | 0.3, 0.2, 40, 20 |
| The last 1%: the same | 3.5, 0.9, 40, 524 | 5.2, 1.1, 40, 1,229 | 1.1, 0.2, 40, 98 |
| Owner machines, %: computing, kernel and network, disk, taken by the host, idle | 30, 11, 0, 11, 48 | 19, 12, 0, 18, 52 | |
| Coordinators: the same | 23, 30, 1, 20, 27 | 37, 33, 0, 10, 20 | |
| Analysts' machines: the same | 45, 15, 0, 8, 32 | 64, 23, 0, 7, 6 | |
| Entries in a lane; replies of an owner | 61; 1.22 | 169; 1.99 | 43; 1.02 |
| An answer's bytes; a coordinator's MB/s | 1.2 MB; 79 | 3.6 MB; 125 | 0.55 MB; 7 |

**Why the last were last: slower machines.** In the first run, one of 24 owner machines, which lost 39% of its time to its host, had 54% of the last 1% of replies. One coordinator lost 54%.
In the second, two of 48 machines, which lost 61 and 45%, had half of them. More work explains nothing: those replies took 2 to 4 ms longer to evaluate.

**The product then multiplied that tail.** Nine tenths of the owners reply within 134 ms in every run, and computing is 2% of that. But a late lane has more entries, each entry's log proof repeats
all checkpoints since the round, and secondaries ask every owner again. The bytes saturated the coordinators' links and the analysts' cores, which made more lanes late. With 16 coordinators
this did not recover within the run. So the work to do was in how parties coordinate, not in the kernels.

## After the changes

The changes are in [slow lanes](slow-lanes.md) and [overlapping row proofs](proof-overlap.md). All columns have 16 coordinators and 48 owner machines. The first is 90 s of `79e1cd23` with the first changes to lanes,
without certifiers, and with 8 generators instead of 4. The others are the first and the third run of [the headline](../docs/benchmarks.md#peak-load), commit `f5d7ce0a` with certifiers. Their lanes and machines are from four minutes of each.

| | Bounded bytes | The headline's best run | Its worst run |
| --- | --- | --- | --- |
| **An answer, p50 and p99; limit 115 and 225** | **515; 1,657** | **415; 1,454** | **786; 3,468** |
| Joining a round, p50 and p99, which overlaps the lane | 104; 261 | 112; 367 | 143; 729 |
| Receiving the results | 390; 1,401 | 284; 1,232 | 591; 2,941 |
| Row proofs, for the 3.5% that need them | 287; 1,383 | 346; 2,027 | 500; 5,332 |
| Owners: evaluation alone | 0.5, 0.8, 37 | 0.7, 1.0, 29 | 0.9, 1.6, 39 |
| Owners: reply received | 60, 83, 245 | 63, 86, 216 | 67, 98, 355 |
| The same in the slowest 1% of lanes | 74, 105, 954 | 76, 121, 724 | 97, 143, 2,076 |
| Coordinators: first entry logged | 135, 157, 212 | 134, 164, 186 | 170, 203, 235 |
| Coordinators: last entry logged | 233, 281, 297 | 208, 249, 272 | 358, 427, 454 |
| The first 90% of replies: computing, sending, WAN, queues | 0.7, 0.7, 40, 20 | 0.8, 0.8, 40, 22 | 1.3, 0.9, 40, 28 |
| The last 1%: the same | 3.7, 0.7, 40, 185 | 3.3, 0.9, 40, 139 | 5.3, 0.9, 40, 298 |
| Owner machines, %: computing, kernel and network, disk, taken by the host, idle | 14, 7, 0, 11, 67 | 17, 7, 0, 9, 65 | 45, 11, 0, 9, 35 |
| Coordinators: the same | 13, 24, 1, 14, 49 | 16, 27, 1, 10, 46 | 16, 27, 1, 11, 45 |
| Analysts' machines: the same | 14, 11, 0, 7, 67 | | 23, 13, 0, 17, 46 |
| Entries in a lane; replies of an owner | 37; 1.10 | 34; 1.06 | 45; 1.07 |
| An answer's bytes; a coordinator's MB/s | 0.41 MB; 21 | 0.48 MB; 65 | 0.46 MB; 58 |

**Why the last were last.** In the best run, slower machines: three of 48, which lost 33 to 49% of their time to their hosts, had 67% of the last 1% of replies.
In the worst, more work: two machines had 63% of them, and were 2 and 4% idle. They spent 58 and 32% of their time at the priority of row proofs. Certificates that are a period late restart at that priority,
and one of the two also had an owner with a backlog of row proofs. The counters do not tell those apart. Proving on idle cores did no harm: it filled 45 machines in the last minutes of the best run, whose p50 stayed at 431 and 371 ms.

## What stands in the way

The best p50 is 3.6 times the limit, and the best p99 6.5 times.

1. **An answer needs its slowest owner, and nobody else has that owner's rows.** So the tail cannot be repeated elsewhere, only cut off, which would exclude healthy owners. From 90% to the last reply takes 130 ms in the median lane
   and 600 ms in the slowest 1%. Here 84 owners share each VM. Whether owners on machines of their own have a shorter tail is not measured.
2. **Late certificates compete with rounds** on a machine that cannot keep up. Each machine here proves for 8 owners and evaluates for 84.
3. **Row proofs are in 31% of the slowest 1% of answers,** and add 346 ms at the median. On a quiet network the p99 would be theirs.
4. **Even without a tail, the last first entry is logged at 186 ms,** 100 ms after 90% of the replies, and the analyst's round trip comes on top. A p50 of 150 ms needs shorter rounds and less batching of signatures, which cost CPU time.
