# The query path with 4,000 owners on one machine

## Problem

The target is 200 realistic statements a second at a p99 of 1 s, from 4,000 owners of a million rows that share 32 cores with all servers and analysts.
**It is missed: the machine answers about 130 a second,** and its p99 is above 1 s at 120.

All figures are single runs of 22 to 30 s on an otherwise idle EPYC VM without AVX-512, with the release profile, 4 coordinators, the simulated WAN,
20 appends a second and 1.5% of owners down. No answer was compared with a row scan. Cores are from `/proc`, and shares from `perf`.

| Rows of an owner | Nominal rate | Answers/s | p50, p99 of answers, ms | Lanes/s | Cores of owners, coordinators, analysts, registry |
| --- | --- | --- | --- | --- | --- |
| 200,000 to 600,000 | 80 | 77 | 303, 888 | 11.9 | 17.4, 4.4, 2.1, 0.5 |
| 1 million | 120 | 109 | 569, 1,739 | 8.1 | 21.0, 3.5, 2.9, 0.5 |
| 1 million | 200 | 128, and 32% refused | 1,999, 4,315 | 3.7 | 22.5, 3.2, 4.4, 0.7 |

These are of commit `77c41d85`. No healthy owner was excluded.

## Roofline

At 200 a second an answer may take 160 ms of CPU. In the last run it took 240:

| Part | ms an answer | Largest items |
| --- | --- | --- |
| Owners' lanes and query logs | 118 | The index, about half with its encoder; then the kernel and the allocator |
| Owners' other threads, mostly row proofs | 58 | 0.37 proofs an answer, in the AVX2 kernels |
| Analysts | 34 | Waiting rules 12%, curve arithmetic 14%, decoding cells 8% |
| Coordinators | 25 | The kernel 33% |
| Registry | 5 | |

Solving the two runs with a million rows for two unknowns gives an owner 25 µs for each contribution and 170 µs for each lane, with its idle work in both.
The budgets are 22 and 45 µs. So 200 a second need 20 cores for contributions and 12 for proofs before any lane, analyst or coordinator.
No single symbol outside the proof and index kernels has more than 6% of the owners' time. The target needs about 50 such cores, or cheaper proofs and scans.

**Wrong guess:** the [97 µs a contribution](owner-data-plane.md) of a shared machine suggested that the work around the index dominates. With longer rounds it is 30 to 45 µs.

## Steps

Each is one run with 200,000 to 600,000 rows. Equal settings differ by about 10% in latency and 7% in the owners' cores.

| Change, at 80 a second | Effect | Kept |
| --- | --- | --- |
| Not comparing a state with itself for earlier attempts | Removes 2.3% of the analysts' profile | Yes |
| Pruning a lane's missing owners only after a result | None: the analyst's CPU time stayed at 15.0 ms | No |
| The C library's allocator, whose thread cache reuses the last freed block. `malloc` has 5% of the owners' profile | Owners' link threads 14.3 cores, against 13.3 and 13.8 | No |
| Twice the threads for a row proof | p99 1,063 ms, against 832 and 878 | No |

## Overload

240 statements a second, against a capacity of about 160. A lane leaves the leader's window once a share of its owners is logged.

| Share; queue under overload | Answered of 3,921 | p50, p99 of answers | p50, p99 of refusals |
| --- | --- | --- | --- |
| 40%; one window. The first load on a new cluster | 3,205, and 17 failed | About 9 s, 23.6 s | 3.8 s, 18.7 s |
| 90%; one window | 2,697 | 1.5 s, 3.5 s | 122 ms, 640 ms |
| 40%; a third of a window | 2,642 | 0.95 s, 2.0 s | 110 ms, 253 ms |

The queue is now half a window. **The first row was [explained later](slow-parties.md).** The leader admitted more than the network served, and 0.002% of healthy owners were excluded.
The suspected cause is that a share of 40% hides lagging owners and coordinators, but the third row has the same share. The other two rows ran on a
resumed cluster. A share of 90% was not adopted: it would let a tenth of the owners shrink everyone's window by being slow.
