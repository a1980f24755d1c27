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
