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

## Results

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

## Tests

A build in which each of 49 verifier checks could be switched off, on both sides, ran the cheating provers. At first 8 switches failed no
test: the adaptive prover did not reach the variables that it had to change, and nothing covered three transcript inputs or the challenge τ.
Now each switch fails a test other than the test vector. A [separate review](row-proof-review.md) followed.
