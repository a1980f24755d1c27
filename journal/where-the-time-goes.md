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

## What stood in the way at `f5d7ce0a`

The best p50 is 3.6 times the limit, and the best p99 6.5 times.

1. **An answer needs its slowest owner, and nobody else has that owner's rows.** So the tail cannot be repeated elsewhere, only cut off, which would exclude healthy owners. From 90% to the last reply takes 130 ms in the median lane
   and 600 ms in the slowest 1%. Here 84 owners share each VM. Whether owners on machines of their own have a shorter tail is not measured.
2. **Late certificates compete with rounds** on a machine that cannot keep up. Each machine here proves for 8 owners and evaluates for 84.
3. **Row proofs are in 31% of the slowest 1% of answers,** and add 346 ms at the median. On a quiet network the p99 would be theirs.
4. **Even without a tail, the last first entry is logged at 186 ms,** 100 ms after 90% of the replies, and the analyst's round trip comes on top. A p50 of 150 ms needs shorter rounds and less batching of signatures, which cost CPU time.

## Release `42ba8e10` against `6f1c3aa0`

The workload now ranks full codes too. Both networks ran [on the same machines](full-size.md#twelfth-question), in turn. Each column has 40 s of lanes and machines from the run with seed 9811, except the last,
which has 60 s of the first long run, without two coordinators' logs. [The benchmarks](../docs/benchmarks.md#against-the-last-release) have the other seeds.

| | Before | After | After, alone on the machines |
| --- | --- | --- | --- |
| **An answer, p50 and p99; limit 115 and 225** | **813; 14,771** | **519; 1,437** | **454; 1,495** |
| Joining a round, p50 and p99, which overlaps the lane | 138; 1,618 | 134; 471 | 122; 304 |
| Row proofs, for the 3.5% that need them | 467; 2,394 | 246; 2,633 | 294; 2,114 |
| Owners: evaluation alone | 0.7, 1.1, 29 | 1.0, 1.7, 33 | 0.7, 1.2, 33 |
| Owners: reply received | 70, 95, 419 | 69, 91, 209 | 62, 88, 323 |
| The last reply in the slowest lane | 9,229 | 591 | 777 |
| Coordinators: first entry logged | 159, 327, 898 | 156, 208, 251 | 142, 163, 192 |
| Coordinators: last entry logged | 500, 1,041, 1,876 | 205, 291, 368 | 201, 226, 267 |
| The first 90% of replies: computing, sending, WAN, queues | 0.9, 0.7, 40, 149 | 1.2, 1.0, 40, 27 | 1.0, 0.9, 40, 22 |
| The last 1%: the same | 4.0, 0.7, 40, 513 | 4.5, 1.0, 40, 131 | 3.8, 0.9, 40, 195 |
| Owner machines, %: computing, kernel and network, disk, taken by the host, idle | 22, 11, 0, 12, 55 | 18, 9, 0, 10, 63 | 17, 7, 0, 11, 64 |
| Coordinators: the same | 23, 36, 1, 16, 25 | 15, 26, 1, 24, 34 | 14, 24, 1, 14, 47 |
| Analysts' machines: the same | | | 19, 12, 0, 8, 60 |
| Entries in a lane; replies of an owner | 75; 1.37 | 31; 1.08 | 31; 1.05 |
| An answer's bytes; a coordinator's MB/s | 0.52 MB; 120 | 0.39 MB; 59 | 0.39 MB; 54 |
| A one-byte echo without the product: the slowest of 48 owner machines, p50 and p99 | 40; 244 | 32; 129 | |

The missing logs hide some owners' first replies, so the last column overstates the last reply.

The changes were measured apart only in smaller networks: [rankings](most-frequent-codes.md), [paused machines](noisy-machines.md), [the feed](feed-bursts.md), [predicted proofs](predicted-proofs.md)
and [certificates](certificate-priority.md). [The length of rounds](round-length.md) and [the commit](commit-path.md) gained nothing beyond the noise.

## What stands in the way

The p50 is 3.2 to 4 times the limit, and the p99 at least 6.6 times. The hosts decide much of that: a run of nearly the same code on [quieter machines](full-size.md#eleventh-question) had 331 and 1,068 ms.

1. **The slowest of 48 shared machines.** A single byte's echo from all of them takes 20 to 45 ms, and 100 to 270 ms at p99, at real-time priority. On top of the limit, that alone is about 150 and 400 ms.
   But the last reply comes 100 to 120 ms after 90% of them, and two to four machines have most of the last replies. Those lose 30 to 60% of their time to their hosts, and a lane is 100 to 140 ms of processor time for their 84 owners.
   Their owners' logs put 150 to 500 ms before an evaluation of 2 ms begins. Neither [work stealing](block-cache.md#work-stealing-in-the-simulator-which-was-not-kept) nor shorter rounds removed that. Owners on machines of their own are still not measured.
2. **A host does not see niceness.** While certificates are proved, owner machines are 12% idle on average. One then got only half of its cores, its last replies took 2.9 s in the median lane, and so did every answer for a minute.
   That minute is the p99 of the second long run. Proving on fewer threads would leave such a VM more, and was not tried.
3. **Waits of the protocol.** A request waits about 35 ms for its round. The first entry is built 30 ms after 90% of the replies, and logged 25 to 35 ms later. Sending a lane's last entry at once
   [gained 5 ms and failed the test of overload](noisy-machines.md). The median answer still comes 75 to 150 ms later than its round's wait, its last entry and the analyst's round trip add up to. Its bytes explain 20 ms of that. The rest was not measured.
4. **Row proofs** are in 27% of the slowest 1% of answers, and rankings, which take two rounds, in 10%.

## Benchmarks of `f5d7ce0a`

The workload then ranked no full codes. Each run of commit `f5d7ce0a` measures ten minutes, on a seed that nothing was tuned on. They ran one after another on one network.
Twelve answers of each matched a row scan. Apart from 41 refusals for an owner's backlog, the unanswered queries were refused for coverage. In the first run, all of those asked a few owners.
From the end of the second period, 3 to 5 owner machines were full, and some owners were late with their certificates. That is when the latency rose.
That commit restarted late certificates at the priority of row proofs. On a machine with more certifying owners than cores, it waived them instead, so these runs understate the cost of certificates.

| Workload seed | Queries | Answered | p50 | p95 | p99 | Bytes | CPU | With row proofs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9601 | 180,285 | 99.83% | 415 ms | 983 ms | 1,454 ms | 0.48 MB | 28 ms | 3.5% |
| 9602 | 180,287 | 99.81% | 458 ms | 2,464 ms | 3,049 ms | 0.41 MB | 30 ms | 3.9% |
| 9603 | 180,012 | 99.88% | 786 ms | 2,302 ms | 3,468 ms | 0.46 MB | 37 ms | 3.4% |

| Class, seed 9601 | p50 | p99 | Bytes | With row proofs |
| --- | --- | --- | --- | --- |
| Age band | 401 ms | 1,215 ms | 0.18 MB | 0.4% |
| Burst | 491 ms | 1,610 ms | 0.36 MB | 0.9% |
| By owner | 470 ms | 2,504 ms | 0.51 MB | 17.5% |
| Cost | 404 ms | 1,276 ms | 0.30 MB | 0.1% |
| Dashboard | 419 ms | 1,475 ms | 0.86 MB | 0.8% |
| Denominator | 405 ms | 1,307 ms | 0.57 MB | 0.0% |
| Exploration | 405 ms | 1,295 ms | 0.24 MB | 2.1% |
| Few owners | 597 ms | Missed: 7% are refused | 0.48 MB | 95.3% |
| Numerator | 410 ms | 1,355 ms | 0.37 MB | 2.8% |
| Prescribing | 392 ms | 1,178 ms | 0.42 MB | 0.0% |
| Sweep | 404 ms | 1,322 ms | 0.30 MB | 2.2% |
| Top codes | 527 ms | 1,665 ms | 2.39 MB | 0.8% |

State sync adds 17 kB and 2.3 ms of CPU for each query.

### Its faults

Each figure is the p99 of the answered queries over 30 s, with a fault of 15 s. No query failed, apart from refusals.
A slow machine delays its packets by 200 ms, and the slow leader ran for an eighth of the time.

| | Killed | Paused | Slow | Cut off |
| --- | --- | --- | --- | --- |
| The registry's leader | 1,139 ms | 1,128 ms | 2,186 ms | 1,253 ms |
| A coordinator | 3,049 ms | 2,123 ms | 1,292 ms | 3,699 ms |
| A machine with 84 owners | 1,712 ms | 1,568 ms | 2,084 ms | 1,685 ms |
| A certifier | 3,497 ms | 7,235 ms | 1,788 ms | 1,842 ms |

The first three rows are one run without certifiers, of commit `79e1cd23` with the first [changes for late lanes](slow-lanes.md). Its p99 without a fault was 1,152 ms.
The last followed the three runs above, when the p99 was 1.9 to 3.5 s without a fault, and 7 of its queries were refused for a backlog.
In a small network, [power loss](full-size.md#fourth-question) on every machine lost no confirmed write.

| Case | Answered | p50 | p99 | Cause |
| --- | --- | --- | --- | --- |
| 1,170 queries/s, after its three runs | 49% | 2.6 s | 20 s | Overload. Of 23,441 queries, 21 failed instead of being refused |
