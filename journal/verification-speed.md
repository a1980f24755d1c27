# Verification speed

## Problem

Verifying a standard answer of 4,000 proofs took 11.6 ms on one machine and 15.8 ms on small VMs, against a limit of 10 ms
and a target of 5. [Tuning the old format](tree-layout.md) had stopped paying. The goal was 2.5 times the speed with proofs
no larger, because at 100 Mbit/s a byte costs the analyst 80 ns, and a whole proof verified in 2,900.

**The result is 1.9 times the speed in isolation and 1.6 times in a cluster, with 3.6% fewer bytes.** That meets the limit of
10 ms, and misses both the goal and the target of 5 ms.

## Method

Unless stated, figures are for one proof of the standard class: 300 statements with seed 1, 192 owners of 1M rows, AMD
EPYC (Zen 5). A throwaway variant of `tree_benchmark` stored the proofs, so that each build read the same rows and
statements, and it required equal totals. For each statement it verified 64 proofs, then timed the other 128, each once.

One binary takes up to 1.7 times as long when the host is busy. So builds ran alternately, 10 to 20 times each, and a
comparison uses the fastest run of each. Times from different tables are not comparable. Instruction counts are from
callgrind, without BLAKE3 and `memset`.

## Result

| One proof | Old | New |
| --- | --- | --- |
| Standard | 447.7 B, 1.33 µs | 431.8 B, 0.70 µs |
| Count, trend, histogram, cohort, sum | 414, 409, 373, 495, 569 B | 419, 407, 349, 464, 537 B |
| Wide: 42 statements on the old catalog, 3 owners, before the last three changes | 37,906 B, 341 µs | 38,710 B, 154 µs |
| Heavy: 20 statements, 60 owners | 2,408 B, 20.0 µs | 2,526 B, 14.6 µs |

Counts grew because the planner now reads another view for some. Of the heavy proofs' 5%, the format costs 2%, and the rest
came with later changes to the catalog and its leaves. Proving is unchanged within the noise: 2.0 to 4.8 µs from cold memory.

In a cluster on one VM with 8 cores, by `vfq bench --rate 20 --seconds 20 --warm-up 3 --classes standard --checks 0
--standing-only`, with `--no-proof-cache` for the new binary and the seeds 9001 to 9003:

| Cluster | Baseline | New |
| --- | --- | --- |
| 2,000 owners of 100,000 rows, both clusters up, runs alternating | 5.93, 5.93, 5.80 ms; 0.82 MB | 3.76, 3.73, 3.80 ms; 0.79 MB |
| 4,000 owners of 1M rows, `--catalog basic` | Does not fit | 7.16, 7.39, 6.99 ms; 1.77 MB |
| Its cohorts | | 8.65, 8.55, 8.37 ms |

So a proof takes 1.8 µs in a session. By the profile, about 11% of that is outside the proof code, mostly cache misses on
the owners' roots. The rest is the same code running slower throughout: BLAKE3 alone takes 0.32 µs instead of 0.2. A busy
host explains most of that. Cold starts probably explain the remainder: in isolation, a scan takes 70 to 120 µs longer
after a 10 ms sleep, and a session verifies an answer in about 20 batches.

## Roofline

| Part of a mean proof at 2M rows, old format | Number | Bytes |
| --- | --- | --- |
| Sibling hashes | 8.9 | 285 |
| Inner records | 9.4 | 66 |
| Leaves | 1.4, with 68 cells, of which the scan selects 22 | 80 |
| View record, and levels from the slot to the view | 1 and 0.8 | 3 and 27 |

Hashing takes about 23 BLAKE3 blocks on 16 lanes: 0.2 µs, a quarter of the new time. An ideal parser would need about 140
instructions a node and 10 a cell, or 2,500 with a proof's fixed work (estimate). The old one took 17,750 and the new one
takes 8,970: inner nodes 3,260, leaf decoding 2,750, selection 1,300, group totals 830. The simulated predictor missed 86
branches, and now misses 29.

## Leaf encoding

The leaves that real statements open were dumped, and each code's size was computed from them, with the best parameter for
each column. Bytes in one proof:

| Code | Standard: counts | Standard: positions | Wide: counts | Wide: positions |
| --- | --- | --- | --- | --- |
| Old: the best of fixed width, Rice and gamma | 48.9 | 8.7 | 6,914 | 18,901 |
| One fixed width | 63.1 | 18.5 | 12,558 | 34,269 |
| One width with a list of exceptions | 53.4 | 9.4 | 8,359 | 22,409 |
| Fixed width or Rice | 53.1 | 9.0 | 7,332 | 24,357 |
| A width for each 8 values | 49.8 | 10.1 | 7,035 | 21,852 |
| **A width for each 4 values** | 48.2 | 8.9 | 6,712 | 20,778 |
| **Bitmap**, used up to 3 positions a cell | | 8.9 | | 5 million |

The guess was that fixed widths would cost bytes. Blocks of four do not, because neighboring cells are alike, which no code
for single values exploits. They replaced all three codes. Storing empty cells as zeros, without positions, came to 55.9
bytes against 57.1. It was not built, because every reader would have to skip empty cells.

Text keys took 27.0 bytes of the inner records as 4-bit symbols, with several unpredictable branches each. Plain bytes would
take 37.9. A table of forms decodes without a branch. With it and the new columns, the whole proof went from 447.7 to
448.0 bytes, so records did not have to become byte-aligned.

## Changes

| Change, in order | Time | Instructions | Bytes |
| --- | --- | --- | --- |
| Columns in blocks, text forms, and one columnar selection path instead of two (measured together) | -27% | 13,300 | 448.0 |
| A loop for the spine, a second compilation for AVX2 and BMI2, bitmaps, a group cache, one hash buffer a thread | -20% | | 447.5 |
| 21 view slots instead of 16 | About -3% | 9,700 | 430.5 |
| Sum counts while decoding them, and decode bitmaps by words | -4% | | |
| One loop for a whole proof, compiled for each number of measures, and hash batches of 256 KB | -7% | 8,860 | |

The final code, without one part at a time:

| Without | µs |
| --- | --- |
| Nothing | 0.704 |
| The spine loop | 0.861 |
| The compilation for AVX2 and BMI2 | 0.750 |
| Bitmaps | 0.736 |
| The group cache | 0.731 |

On a noisier VM the same comparison confirmed the spine loop, and could not resolve the other three. The hash buffer was not
measured by itself. Page faults had been 5 to 7% of the profile before it, and were 1 to 5% afterwards.

These were tried and dropped:

| Change | Result |
| --- | --- |
| Copy each proof to a padded buffer, so that no read needs a slow path | About 3% slower: the copy waits for cache misses that parsing overlapped |
| Inline the reader of blocks wider than 12 bits | No gain |
| The spine shortcut in the prover | No gain: 2.3 µs against 2.0. The prover waits for memory |
| Predict a child's sum from its parent's mean | 4 bytes of a sum proof, 0.8 of the mean, for a division at each node |

The first version of the spine loop saved only 6% of the instructions, because `array::from_fn` was not inlined into a
function with other target features, and cost 100 instructions a node. Only the disassembly showed that. The same version
descended into a child without rows, which the benchmark never did and the property tests did at once.

Not built: an inner node would hash in one block instead of two if its record were the BLAKE3 key, an estimated 10%. The
builder would then choose the chaining value, so soundness would rest on free-start collision resistance. It also needs a
hash implementation of our own, since the library takes one key for all lanes. Skipping the cells that a scan does not
select was rejected too: two disjoint scans could then each claim all rows of a leaf.

## Leaf size

96 owners of 2M rows. A leaf may have a base size, and a byte more for each so many times that its rows are rarer than
the view's. All five runs had the sum prediction above.

| Base, rarity | Bytes | Verification, µs | Standard views, KB |
| --- | --- | --- | --- |
| 32, 100 | 442.7 | 0.92 | 3,662 |
| 44, 100 | 439.4 | 0.91 | 3,590 |
| 44, 400 | 438.0 | 0.90 | 3,725 |
| **56, 100** | 439.8 | 0.90 | 3,530 |
| 72, 100 | 443.0 | 0.92 | 3,477 |

Smaller leaves were expected to verify faster. They do not: a level costs as much as the cells that it saves.

## The aggregates of a pruned node

These follow from the sizes of the old records, and nothing was built. An inner record has 6.4 bytes in a view that only
counts, of which about 2 are the count, and 11.3 in a view with one measure. So leaving out the measures of nodes outside the
scan would save at most 52 bytes of a sum proof, and 10 of the mean. Leaving out their counts would save about 20 more.

Both stay. A record holds one child's totals and the other's are the difference, so there is no separate field for the pruned
child to drop. Without them, a verifier could not tell that the opened child is part of its parent, and proofs of different
scans would not have to add up.

## The path from a view to the owner root

A level costs 33 bytes. A slot costs 32 bytes in each root that a session downloads: 4.8 KB a query at peak load, with 150
roots a query (estimate).

| Slots | Path in the mean proof | Proofs, KB a query of the whole mix | State sync, KB a query |
| --- | --- | --- | --- |
| 16 | 26.6 B | | |
| **21** | 17.0 B less, measured | -54 | +24 |
| 25: one for each standard view | None | -85 | +43 |

[The first estimate](view-map.md) compared 16 slots with 32, and missed that the first five added are worth twice their
cost. The last four would gain little, and each slot also adds 128 KB to a session's first sync and 32 bytes to each root
in the log.

## What is left

The profile is flat again, and no instruction takes more than 1% of it. A node still takes about 230
instructions, many of them bounds checks, register spills and queueing its hash. A larger step needs less work, not faster
work. If all owners shared the upper splits of a view, a verifier could classify those boxes once for each scan, and
records would need no boundaries. That needs key frequencies in the view's definition, and was not tried.
