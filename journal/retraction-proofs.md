# Retractions in row proofs

## Problem

Committed rows could only be added. A corrected diagnosis counted 0 instead of 269, and an opt-out removed nothing. Rows had to become
removable without new assumptions, without resealing 60 billion rows, and without showing the log which row left.

## Options

The daily totals are estimates, for 70 updates a second that each append 250 rows and retract 12.

| Option | Log a day | Verdict |
| --- | --- | --- |
| A liveness bit, updated for each chunk | 80 GB | The chunk's bounds reveal the row's code prefix |
| Rewriting the segment with each update | 35 TB | About 100 registry cores |
| Negative segments that only merges cancel | 3 GB | An owner could prove negative counts in between |
| Negative segments, matched by marks in each scan proof | 3 GB | Chosen |

## Measurements

One clinic of 3 million rows, one AMD EPYC core with AVX2, on a machine with no other load. Each time is the median of 3 runs of
`row_proof_benchmark --seed 7`, and code lists are medians of 15 scans. `--retraction-interval 100` retracts 1%.

| Proving ms; kB | Version 1 (`abfe360`) | Version 2 | With 1% pending |
| --- | --- | --- | --- |
| 25 diagnoses, count | 127; 19.6 | 112; 19.8 | 289; 29.8 |
| 25 diagnoses, by age and sex | 141; 20.3 | 148; 20.5 | 271; 30.6 |
| 25 diagnoses, sum by month | 221; 23.1 | 220; 23.3 | 340; 33.4 |
| 25 drugs, count | 100; 29.5 | 104; 29.7 | 150; 36.8 |
| 25 drugs, sum by month | 193; 32.2 | 198; 32.4 | 231; 38.7 |
| No code, count | 1,323; 460 | 1,362; 460 | 3,938; 843 |
| No code, sum by month | 3,539; 535 | 3,500; 535 | 6,635; 944 |

The first row varied by 20 to 30% between runs. Elsewhere version 2 costs up to 5% more, or about 4 ms a part. That fits the final inner-product
argument, whose vectors are a ninth longer. Marks add two series of fractions to a count that had one, which explains most of the factor 2.9.
A profile showed no single hot spot beside the kernels of those fractions.

A compaction of the 3 million rows takes 12 parts and 1.4 MB of log (0.47 bytes a row). It takes 3.9 s to seal, 12.8 s to prove and 0.7 s to admit.
An appending transition has 42 bytes, one more than before.

## Decisions

**A merge is a compaction that purges nothing.** Version 1 limited a merge to 2,048 pages, so an owner with 205 column groups kept segments of
2,560 rows and ran out of them. Merging each column group separately would need the same permutation in every argument. Parts need
nothing new: they share z and α, and their totals add up.

**Parts have at most 2,048 chunks.** With 4,096, distinct codes could push a part over the size limit, and the owner had to prove again with
fewer rows. With every code distinct, a part of 2,048 chunks stays under 600 kB, so that loop is gone.

**The blinding of a part's total comes from the owner's key.** Random factors would have to be stored to add up to zero after a restart.

**The total is variable 0, whenever it is committed.** The first attempt padded the variables to a new block to reach `G[0]` at the end, which costs a vector
of 2,560 coefficients. Reserving the variable first and sending its message last costs nothing. Scan proofs know their total early, and send it first as in version 1.

**A page keeps only its leading slots in memory.** So the tenth slot takes no memory, stored segments are unchanged, and a page of marks takes 2 kB instead of 20.

**Chunk headers hold only the groups that their segment lists.** With pending retractions the owner decides how many groups a proof reads.
Expanding every chunk to all of them would let a proof of 1 MB take gigabytes.

## What was easy to miss

- The commitment to both lists is a hash like any chain. An owner could present it as the chain of its rows and append to that. The counters tell them apart.
- Progress in a transition without a base is vouched for by no logged root. With it, one part could complete any compaction.
- A root from before version 2 has no `page_count`. Its 4,096 summaries of 300 groups exceed a transition, so repeated groups are omitted.
- Checking counts against `row_count` before the arguments made three forgery tests stop early, and test nothing. The check now comes last.

## Checking the tests

Thirteen checks were disabled one at a time, among them the weight of unmatched retractions, the range of marks, the tenth slot, the validated
attributes, and the identity of the totals. Each time, at least one test of a dishonest owner failed. Nothing tests zero knowledge beyond fresh blinding.

## Not solved

Limiting the overlap of bounds keeps a proof's cost within that of an honest owner with the same segments. It does not lower the cost for each MB of
the worst honest proof: many small sorted segments, grouped by thousands of drugs.

An owner with under 65,536 rows cannot always move a boundary by 16,384. Its compaction then yields unsorted segments, which the next merge sorts again.

A degree-2 check that marks are bits could replace their lookup, and one of the two added series. It was not tried.
