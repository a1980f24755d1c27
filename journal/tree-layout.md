# Aggregate tree format, shape and speed

## Problem

A standard answer is 4,000 proofs. At 100 Mbit/s, 100 bytes in a proof cost the analyst 32 ms, and 1 µs of verification
costs 4 ms. The goals were 450 bytes, 1.2 µs to verify, 4 µs to prove, and for a million rows 12 MB and 0.3 s to build.

Figures come from `cargo run --release -p vfq-sim --example tree_benchmark`, with the 41-view catalog of the time, on a
4-core AMD EPYC VM with AVX-512. Sizes are exact. Times are single runs, and two runs of one binary differed by up to
15%. The benchmark verifies each proof many times, which flatters branch prediction and the cache.

## Result

100 owners and `--seed 2`; the tuning used seed 1.

| For one owner | 1M rows | 3M rows |
| --- | --- | --- |
| Standard proof | 456 B | 474 B |
| Count, trend, histogram, cohort, sum | 410, 408, 388, 491, 563 B | 420, 420, 413, 517, 583 B |
| Verification: mean; count; cohort | 1.78; 1.31; 2.39 µs | 1.74; 1.22; 2.40 µs |
| Proving, with scan compilation | 5.2 µs | 5.1 µs |
| Cells; memory | 2.3M; 11.6 MB | 3.7M; 17.6 MB |
| Aggregation + construction | 0.92 + 0.41 s | 2.39 + 0.62 s |
| Append of 250 rows | 29 ms | 28 ms |

Memory is the trees' own count, with 32 bytes of overhead for each allocation. The 19 standard views take 4.0 MB and
0.43 s of the 1M figures. A heavy query takes 2.8 KB and 32 µs. One owner of 50M rows had 54 MB of trees and 510-byte
proofs, built in 48 s of CPU with a peak of 936 MB resident.

Memory meets its goal and size misses by 1 to 5%. The three times miss theirs.

In a running cluster verification is slower. `vfq bench` reported 3.2 µs a proof with 1,000 owners of 150,000 rows, with
every process on the same 4 cores. By the profile about 2.5 µs of that is the proof code, which there sees each proof once.

## Roofline

| Quantity | Limit (estimate) | Measured |
| --- | --- | --- |
| Bytes | A path needs a 32-byte hash for each bit of entropy in the queried code. A proof has 8.8 hashes: 280 B | 456 B |
| Verification | About 26 BLAKE3 blocks on 16 lanes; 0.3 µs in the profile | 1.8 µs |
| Proving | About 20 dependent cache misses: 2 to 3 µs | 3 to 5 µs |
| Aggregation | One random update for each row and view, about 3 ns: 0.12 s | 0.92 s |

The wrong guess was that hashing would dominate verification. Parsing does: callgrind counted about 650 instructions for
each node, and about 7,500 for the leaves of a proof. Compact records cost CPU, but a byte costs the analyst as much as
80 ns, so the trade still favors bytes.

## Format decisions

These were decided by arithmetic, and the alternatives were not built.

- **The verifier decides what is pruned.** Flags would cost a byte a level and need a check of their own. The price is
  that the box classifier is part of the format.
- **Derive what can be derived**: the right child's totals, a leaf's last cell and an unfiltered view's count. Three
  sum checks become true by construction, and only range checks remain.
- **Hash the wire bytes.** The verifier copies a record instead of encoding it again, and needs no canonical form.
- **Long text is several 64-bit axes.** A generic wide key would have instantiated every module twice. The price is that a
  filter on text above 8 bytes takes the slower path for formulas.
- **One-sided splits with free empty children.** A box has to fit a code exactly before a date range under it can be
  pruned. Two bounds in every split would cost about 14 bytes a proof, and one or two extra splits cost about 6.
- **Rebuild a subtree when its count doubles.** Rotations do not work, since records are relative to their box. The rule
  needs no state in nodes. Trees grown from empty to 1M rows in appends of 512 gave 450.2 bytes, against
  449.4 when built at once.

## Shape

Mean standard proof and the memory of the first 29 views, for 20 owners of 1M rows. Each row changes one thing from the
first. Leaf sizes are the builder's estimate, which is below the real size.

| Change | Bytes | KB |
| --- | --- | --- |
| First guess: leaves of 96 bytes, one more for each 20 of rarity | 480.3 | 3,127 |
| NULL keys weigh as much as others | 500.1 | 3,129 |
| Leaves of 128, 80, 64, 48 bytes | 499.4, 471.4, 464.1, 459.3 | 2,861, 3,308, 3,523, 3,765 |
| One more byte for each 100 of rarity; no larger leaves for rare keys | 467.8; 464.3 | 3,645; 4,092 |
| Splits not aligned with code prefixes; aligned within ±12% instead of ±5% | 477.5; 483.9 | 3,123; 3,138 |
| Boundary not fitted to the more frequent neighbor | 479.3 | 3,154 |
| Each cell weighs 3 rows more | 478.4 | 3,307 |

Prefix alignment and fitted boundaries were both expected to help, and both were removed. Without them, 48-byte leaves
for all keys give 445.0 bytes for 6,841 KB, which is the floor of this design. The choice is 56 bytes and 100: 447.7 bytes
for 4,422 KB. With 48 and 100 the whole catalog took 17 MB, so views in the shared slot get 128 and 20.

A Rice code for columns saved only 0.5 bytes. It stays because it decodes faster than the gamma code that it often replaces.

## Speed

In the order made. Build and append times are for all views at 1M rows.

| Change | Gain |
| --- | --- |
| Force inlining of the bit reader | None |
| Pack a sparse cell's key into one word | Aggregation 1.13 to 0.86 s |
| Sort packed ranks instead of one counting sort for each dimension | Construction 0.58 to 0.46 s |
| Update a decoded leaf in place instead of unpacking and merging it | Append 45 to 32 ms |
| Pack groups into one word, and add runs of cells at once | None measurable on standard queries |
| Unroll the two children, zero the hash buffer in bulk, compare single ranges directly | Verification 3.0 to 2.7 µs |
| Rice code and a tighter unary decoder | 2.7 to 2.5 µs |
| Buffer in the bit reader | 2.5% fewer instructions |
| Choose the gamma code only if it saves a quarter bit a value | 1.5% fewer instructions, 0.2 more bytes |
| Write child totals in place, and check leaves without branches (measured together) | About 2.1 to 1.8 µs |
| Cache amounts by bucket | None at first, because NULL and 0 evicted each other; then 19 to 13 ms a view |
| Count rows in the first measure's pass | None measurable |
| Touch both children early in the prover | None (3.5 and 4.5 µs against 3.0 and 3.4); removed |
| Compile for `x86-64-v3`; not adopted, since the binary must run on any x86-64 | Verification 1.96 and 2.27 to 1.88 and 1.81 µs |

## A second attempt at verification time

The cluster figure prompted a variant of the benchmark that verifies each proof once in a round: 160 owners of 500,000
rows, 600 queries, and the fastest of 60 rounds, with the variants running side by side. The same binary took from 1.6 to
2.9 µs depending on its neighbors on the host, which is far more than any change below.

| Change | Gain | Kept |
| --- | --- | --- |
| Table lookup for text symbols, and a precomputed divisor for coarser groups | None | No |
| Read fixed-width arrays without the bit buffer | None | No |
| One code generation unit for `vfq-core` and `vfq-verify` | 4 to 5% | Yes |
| Inline the box classifier, and skip a leaf's leading single-key axes | 4% | Yes |
| `x86-64-v3` on top of those | -4 to 4% | No |
| Prefer fixed-width columns unless another code saves 2.5 bits a value | 4 to 11%, for 13 to 18 more bytes | No |

The last one saves about 0.5 ms of CPU in an answer and adds 4 to 6 ms of transfer at 100 Mbit/s. The profile is flat:
inner nodes take a third, leaf decoding a third, selection a sixth and hashing an eighth. A large gain needs fewer proofs
to verify, such as reusing the verified contributions of owners that have not changed.
[A third attempt](verification-speed.md) changed the format.

## Not done

- Aggregation is bound by cache misses, because 41 builders take turns on each batch. Batches of 131,072 rows instead
  of 16,384 took 0.74 s instead of 0.99, and one view at a time took 0.59 s. Views also map the same columns to keys
  separately.
- Interleaved splits and a denser layout in memory were [measured later](tree-memory.md).
- Optimal alphabetic trees would save an estimated 6 to 9 bytes over median splits.

## The resulting builder

- A split halves the number of rows, not counting NULL keys, so frequent keys have short paths.
- Leaves of frequent keys are small, and leaves of rare keys are larger. Views in the shared slot, which serve few
  queries each, have larger leaves throughout.
- An append copies the paths that it changes. A subtree is rebuilt each time its row count doubles, and a leaf four times
  as often or when it overflows.
