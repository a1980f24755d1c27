# Overlapping row proofs with the rest of an answer

## Problem

[At full size](full-size.md), 3 to 4% of answers need row proofs, which added 420 to 450 ms at the median and about 1 s at p90. The p99 of all
answers is about the 70th percentile of those. The aim was to add under 200 ms there, with far less CPU.
**It is met for one owner, missed for five on these cores, and not measured at full size. The CPU time fell by only about 7%.**

All figures are from 4 cores of a busy EPYC VM with AVX-512. The cluster has 60 owners of 1 to 5 million rows with pending retractions, and the simulated WAN.
Its servers, provers and analyst share those cores, so five or more proofs also queue for them. Statements are the workload's `few_owners` of seed 5,
one at a time. In a further run with appends and outages, the 11 answers that were compared matched a row scan.

## Where the time went

| The median statement on one owner, after its round of 90 ms | ms | Limit |
| --- | --- | --- |
| Two round trips | 80 | 80 |
| Proving on 4 threads, with mapped memory | 35 | 15: its 61 ms of CPU on 4 cores |
| Upload of 62 kB at 20 Mbit/s, and download at 100 | 30 | |
| Verification, on one thread | 14 | 4 |
| The rest of the measured 188, by subtraction, including page faults | 29 | 0 |

Proving and verification are from a benchmark of the same statements, and the transfers are calculated. No queue formed.
The kernel had 30% of the proof threads' samples. A proof of a whole table has 785 kB, in six parts that each took a round trip.

**Pending retractions double a proof's CPU time:** 107 ms against 55. They add the marks, their fractions, and lookups of columns that the scan does not read.
An owner that corrects rows nearly always has some.

## Each gain

The mean ms that proofs add. Each row adds to the one above. Cells have each run; two that were disturbed by other load, with rounds of over 200 ms, are omitted.

| Change | 1 owner | 5 owners | 20 owners, 12 proofs | A whole table | Owners' CPU s, user and kernel |
| --- | --- | --- | --- | --- | --- |
| None | 198, 195, 198, 195 | 340, 376, 332, 354 | 1,299, 1,222, 1,109, 1,007 | 1,700, 1,720, 1,737, 1,733 | 31.0 and 5.7 |
| Request certain proofs during the round | 146 | 274 | 1,297 | 1,738 | 31.2 and 8.1 |
| Keep freed memory | 142 | 285 | 1,056 | 1,585 | 30.3 and 3.3 |
| Upload while proving; read proofs on arrival; more verifying threads | 134, 136, 129 | 266, 286, 261 | 979, 1,042, 954 | 1,100, 1,031, 1,051 | 31.2 and 3.8 |
| The prover's changes, and other work on rounds | 132, 128 | 261, 288 | 1,120, 912 | 1,167, 1,089 | 29.6 and 4.5 |

The 70th percentile fell from about 250 to 155 ms for one owner, and from 330 to 250 ms for five. Twenty owners are bound by these cores, and their gain is within
the noise. The three changes of the fourth row were not measured apart.

**Early requests.** An owner with over 5% of a statement's rows needs a proof whatever its cells are. The client asks once it has the round's state, which
saves the rest of the round: 45 ms here, and more in a slow round. A session that already waits for one of those owners does not ask early, so overload behaves as before.
Asking together with the round's request would save 40 ms more. It was rejected, because the owner could see the scan before its root is fixed.

**Freed memory.** The allocator purged after a second, so nearly every proof started on unmapped pages. The delay is now a minute, but a thread purges
whenever the resident size has grown by 256 MB. A simulated owner of 50 million rows that proved a statement each second peaked at 1.89 GB, against 1.82.
A real owner peaked at 734 MB against 732 in four `replace` loads of 30 million rows.

**Upload while proving.** Trees and marks are known after a seventh of the proving time, and are most of a large proof. Each part still waits for a request, so a prefix below
40 kB is not sent early. An owner with an upload limit sends none, since that limit admits a reply as a whole.

**The prover.** Blinding eight pages in one pass over a table took the marks from 3.6 to 0.9 ms, and from 10.3 to 2.1 with AVX2. Skipping the keys of a constant chunk gains 2%.
Together, with both builds on one core: 107 to 100 ms, 241 to 225 with AVX2, 55 to 54 without retractions, and 1,657 to 1,487 for a whole table.

## Not kept

These settings alternated for each of 75 proofs on 4 threads. Two equal ones had 57.2 and 58.5 ms, at 137 ms of CPU.

| Change | ms | CPU ms | Verdict |
| --- | --- | --- | --- |
| Tasks of 64 or 32 nodes; 16 or 32 shards; other task sizes of products and commitments; a longer prefetch | 56.6 to 58.6 | 137 to 140 | No effect. Separate runs had suggested 10%, which was the host's noise |
| Skip the products with zero numerators, which most marks have | Without it, 56.8 | 136 | No effect with AVX-512 |
| The fast form up to 2,048 pages | 53.7 | 131 | Its 8 kB more take as long to upload |

Proving two parts at once was not built. Only proofs of thousands of chunks have several, and two parts would take the whole memory budget from the shorter proofs.

## What stands in the way

- **The round trips.** A proof that the cells require, such as a specialist's, still starts after the round, and takes 80 ms more than its proving.
- **A flat profile.** Of 88 ms on one thread, the sums of fractions take 42, key tables and their commitments 15, the final argument 12, reading 6, indexing 4.5 and the products 4.
  A leaf takes about 43 ns against [a roofline of 27](row-proofs.md). Far less CPU needs another protocol for retractions, or fewer opened rows.
- **Sequential rounds.** Four threads are only 1.8 times as fast as one, and four separate proofs each run 30% slower here. Each of about 400 rounds needs the previous challenge,
  and in the compact form a commitment of 33 µs.
- **Weak date bounds.** Without a code filter, a window of one year opened nearly all of 3 million rows.
- **AVX2** takes 2.5 times as long. The sumcheck's kernel has 15 instructions for each product of limbs, where 6 are needed, and 47 kB of code.
