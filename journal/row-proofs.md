# Row proofs

## Problem

Nothing bound an owner's answers to its rows. A patched owner turned a count of 324 into 1,000,256, and
every check accepted it. `docs/row-proofs.md` specifies the protocol that replaces those checks.

It started from a prototype: Pedersen commitments to chunks of 512 rows, a sumcheck over table lookups, and
LogUp-GKR. That prototype needed a logged dictionary of all codes, a proof for every load, and AVX-512. It had
no `OR`, no announced attributes, no open-ended groups and no pruning by drug.

All figures are thread CPU time on an AMD EPYC virtual machine with 32 virtual cores and a load average of 50
to 120, with the real code lists. Repeated runs differ by up to 30%.

## Decisions

**Validate when reading, not when admitting.** An admission proof needs every chunk header in the log. By
estimate that is 230 kB and 50 ms on each registry node for a million rows, so 2.7 GB for 4,000 owners of 3M rows,
and a large load would span several writes. But a scan proof has to place each key in an interval anyway, which
validates it. Intersecting the intervals with the chunk's bounds validates those too. A load now costs 41 bytes.
The price is that a summed column needs a lookup, and that a code counts once for each distinct pair of bounds.

**No dictionary.** A dictionary needs state, a write before each load, and does not extend to wide integers or free
text. The prover instead commits to the distinct keys of the opened chunks, and range-checks only those. That costs
about 2.5 µs a key, and reveals their number to within a power of two. Rejected on paper:

| Option | Why not |
| --- | --- |
| Range-check every row | 14 fractions for each code instead of 1 |
| Commit digits, and evaluate a branching program | The degree is the number of digits, and each literal adds a term |
| Number the admitted texts, so that validity is a range check | Rounding each threshold up to an admitted text has the same effect in 25 lines |

Weighting the interval lookup by the keys' weights alone is unsound: two extra entries with opposite weights cancel in an
invented interval. The challenge γ prevents that, and a test performs the attack.

**Tiles, not a second copy.** A copy sorted by drug needs a proof of equality at admission. So rows with both codes are tiled.
Median proof size in kB for 25 consecutive codes, at a clinic of 3M rows:

| Bands by drug, stripe length in chunks | Diagnoses | Drugs |
| --- | --- | --- |
| 1, √(2 × tiles), not aligned with subtrees (other sampled lists) | 21.5 | 41.5 |
| 1, 64 | 18.5 | 41.9 |
| **1, 128** | 19.5 | 29.4 |
| 1, 256 | 24.8 | 22.6 |
| 2, 64 | 20.0 | 27.5 |
| 8, 16 | 22.9 | 24.4 |

Bands gain little when 65% of lists are diagnoses, and their bounds would relate one row's diagnosis to its drug.

**One tree for each column group.** The first version hashed all of a chunk's commitments into one leaf, so each
announced group added 32 bytes for every opened chunk of every proof. Now it adds 32 bytes for each segment.

**Chunks of 256 rows, and 5 halvings.** The inner-product argument is the fixed cost of a proof. It needs one full-page
commitment (2.4 ms) for each halving, so it stops at 72 scalars (2.3 kB). Chunks of 512 rows would double that time, and nearly
halve the size and the verification time of a proof without a code filter.

**Committed round polynomials.** One-time pads would save the prover about 7 ms and the verifier 2 ms, by estimate, but add
10 kB to each proof. Saved answers hold 4,000 proofs, so size won.

## Rooflines

One AVX-512 IFMA instruction takes 0.34 ns here.

| Kernel | IFMA instructions for 8 lanes | Roofline | From profiles |
| --- | --- | --- | --- |
| Point addition | 350 | 15 ns a point | 32 ns, with bucket sums |
| Commitment to a scalar: 32 additions | | 0.48 µs | 1.05 µs |
| One leaf of a sum of fractions | 955 | 41 ns | about 70 ns |

An owner of 10,000 rows commits to about 21,000 scalars and sums 120,000 fractions. That is 15 ms at the roofline before any other
work, so this protocol cannot meet the target of 20 ms on this machine.

## Each gain

Each line adds to the one above. All builds ran at the same time on one core; these are medians of 3 such runs, in ms. The scans
group by age and sex within a date window. Differences below about 10% are within the noise.

| Change | Seal 500,000 rows | No code, 500,000 rows | 25 codes, 10,000 rows |
| --- | --- | --- | --- |
| First version, with curve and field arithmetic in 8 lanes | 960 | 662 | 104 |
| Accumulate limb products in place | 855 | 635 | 94 |
| Multiply by constants with one Montgomery step | 887 | 622 | 93 |
| Commit differences to prefix sums of generators; no carry digit in scalars | 634 | 708 | 89 |
| Mask the final vector with 72 variables instead of a full-page commitment | 640 | 701 | 84 |
| Align stripes; one tree for each group | 648 | 676 | 83 |
| Fold and sum fractions in one pass, and reuse the tree's memory | 626 | 537 | 81 |

Per-generator comb tables for the 200 small messages gained nothing (26.4 to 26.1 ms) and were removed: 80 dependent additions in 8 lanes
take as long as the library's method. Keeping freed memory in the allocator gained nothing measurable. A joint lookup of all
small columns should save about a fifth on scans that read two of them, and was not tried.

## Results of the first version

`row_proof_benchmark --seed 2`, a seed that was not used for tuning. Each scan has a date window. The three figures are for a
count, a count by age and sex, and a sum by month.

| Clinic | Prove, ms | kB | Verify in a batch, ms | Target |
| --- | --- | --- | --- | --- |
| 3M rows, 25 diagnoses | 81, 105, 131 | 22, 23, 25 | 7.6, 8.1, 10.3 | 60 ms, 25 kB |
| 3M rows, 25 drugs | 60, 73, 115 | 31, 31, 33 | 5.9, 6.0, 9.9 | 60 ms, 25 kB |
| 3M rows, no code | 953, 2,065, 2,372 | 492, 541, 591 | 117, 139, 204 | 1,500 ms |
| 10,000 rows, 25 diagnoses | 56, 63, 82 | 13, 14, 14 | 4.7, 5.0, 6.1 | 20 ms |
| 100 rows, 25 diagnoses | 25 | 7 | 2.2 | |
| 3M rows after 1,500 appends: diagnoses; drugs | 139; 114 | 34; 43 | 11.4; 9.9 | |

On the same machine, the prototype took 98 ms at 10,000 rows and 2,152 ms without a code filter.

- Sealing takes 1.0 s for a million rows and stores 6.9 bytes a row. Without this crate's AVX-512 kernels it takes 6 s, and a proof 3 to 4 times as long.
- An append of 250 rows costs, with its share of merges, 5.1 ms at the owner, 0.4 ms at the registry and 780 bytes of log.
- At 50M rows, sealing takes 42 s and the sum by month without a code filter 32 s and 9.8 MB. The process peaks at 841 MB, with all segments in memory.
- The worst cases: 25 scattered diagnoses take 157 ms and 74 kB. A million rows by exact date, codes and amount take 10.7 s. An `OR` of 2,500 pairs of conditions takes 9 s and 860 kB for 10,000 rows.

## Threads, AVX2 and integer leaves

At full scale, row proofs decided the p99. The default rule mostly asks specialists, whose proofs open 400,000 rows or a whole table,
and some hosts lack AVX-512. No change in this section alters the protocol or a commitment.

Each line adds to the one above. The builds of a column ran at the same time on one core, once, at a load average of 120 to 235. That
empties the caches, so it exaggerates memory costs, and differences below about 15% are noise. Figures are median CPU ms on one thread.
"Large" is 9 workload statements widened to two chapters of diagnoses, at 1M rows (58 kB). "Small" is 31 statements at 5,000 rows in 13 segments.

| Change | Large, IFMA | Small, IFMA | Large, AVX2 | Seal 1M rows, IFMA | Seal, AVX2 |
| --- | --- | --- | --- | --- | --- |
| First version, which used scalar code without IFMA | 289 | 56 | 2,038 | 1,212 | 7,243 |
| Shards for threads; limb products by FMA | 389 | 56 | 1,083 | 1,250 | 2,400 |
| Convert a lane to a scalar without a multiplication | 367 | 56 | 1,047 | 1,285 | 2,423 |
| Fix the order of the FMA products with assembly | | | 962 | | 1,943 |
| Tables of shifted generators | 332 | 43 | 924 | 1,100 | 1,673 |
| Integer leaves | 236 | 43 | 622 | 1,121 | 1,630 |
| Prefetch nodes; fold and sum the circuit in one pass | 214 | 43 | 617 | 1,114 | 1,700 |
| Inner product in lanes; filters narrowed to each chunk | 205 | 41 | 532 | 1,086 | 1,617 |
| Bounds from the sort keys | 207 | 40 | 537 | 982 | 1,371 |
| Remove the digits' bias once for each limb | | | 544 | | 1,421 |
| Look up leaves in the circuit's first two rounds | 204 | 39 | 542 | 975 | 1,379 |

The rise to 389 ms did not repeat: the slowest statement of that run fell from 765 to 539 ms, and another pair of runs had 109 and 107 ms.
With three builds on a core and a specialist's statements, the last two changes gave 153, 151 and 144 ms with IFMA, and 273, 272 and 269 ms with AVX2.
The last one also cuts the circuit's memory to a quarter.

**Threads.** A sumcheck's table is divided into at most 64 aligned shards, which are joined once each has one value left. A commitment is
divided by the magnitude of its digits. Parts stay sequential, so that memory does not grow with the threads: a sum by month of
50M rows on 8 threads peaks at 837 MB. Eight threads took 14% more CPU than one for that scan of 3M rows.
The machine was never idle enough to measure latency. By profile, about 12% of a proof runs on one thread, which limits 4 cores to a factor of 2.9 and 8 to 4.3.
Half of that is the 230 small messages of each tree of fractions, each of which needs the previous challenge.

**AVX2.** Five instructions on doubles give both digits of a 52-bit product in 4 lanes, so all backends share their limbs and kernels. The usual
form needs rounding toward zero, which Rust does not allow. A signed low digit works with the default rounding. By count, a product of
two scalars in 4 lanes takes 125 such instructions, against 162 with 29-bit integer limbs and 192 with `mulx`; neither was built.
The compiler at first spilled more values than it multiplied. One shared copy of the Montgomery reduction, meant for the instruction cache, gained nothing.

**Shifted generators.** With each generator times every power of 2^12, a scalar takes 21 additions instead of 32, and all windows share
one set of buckets. The tables have 9 MB and take 50 to 270 ms to build, or 550 ms without AVX2.

**Integer leaves.** Half of a tree of fractions is its leaves, whose denominators are linear in a small key. The four rounds within a chunk need only
81 products of sums of keys in each lane, so the leaves are never stored.

| Kernel | IFMA instructions for 8 lanes | Roofline | From profiles |
| --- | --- | --- | --- |
| Commitment to a scalar: 21 additions | 7,350 | 0.31 µs | 0.7 µs |
| One leaf of a sum of fractions, with a key below 2^28 | About 630 | 27 ns | Not separated |
| Any of them with AVX2 | 5 times as many, at 4 a cycle instead of 1 | 1.25 times as long | 1.5 to 1.9 times, for whole proofs |

Before prefetching, two thirds of a sumcheck's samples were on loads. The processor's own prefetcher had been assumed to follow such sequential passes.

**The verifier** spends half of its time decoding points in the curve library, so its CPU time is unchanged. But a client verified up to eight proofs
of one answer on one thread. It now uses a thread for every 12 kB, and counts the CPU time of all.

Estimated and not built:

| Option | Estimated gain |
| --- | --- |
| Small messages from the shifted tables | 17 µs instead of 28, but only with a second, scalar encoder of points |
| Integer sums for the second layer of fractions | None: 12 products of polynomials cost as much as the stored layer |
| Two parts at once | 15% of the latency at 3M rows, for twice the memory |

## Tests

A build in which each of 49 verifier checks could be switched off, on both sides, ran the cheating provers. At first 8 switches failed no
test: the adaptive prover did not reach the variables that it had to change, and nothing covered three transcript inputs or the challenge τ.
Now each switch fails a test other than the test vector. A [separate review](row-proof-review.md) followed.
