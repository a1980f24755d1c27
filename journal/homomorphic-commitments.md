# Homomorphic commitments

**Decision: not adopted.** On standard queries Pedersen commitments save 2 to 4% of the bytes and take five times the analyst's
CPU. On heavy queries they are 13 times smaller and four times faster, but only by giving up the bound on each owner's
influence. Restoring that bound costs the analyst more than the trees do, or moves the check to the registry. The code is
in `experiments/pedersen`.

## Problem

With aggregate trees the analyst receives every owner's cells, so a heavy answer is 12 MB. If owners commit to blocks of
cells with Pedersen vector commitments, coordinators can add the blocks and the analyst checks one opening. An earlier
prototype checked a 2,048-cell histogram from 16 KB in 2 ms, but it was given the sum of the commitments.

## What was built

- The coordinator is untrusted, so the analyst computes that sum itself. It needs each owner's commitment, the path to that
  owner's logged root, one Ristretto decompression and one addition.
- Code spaces are open, so owners cannot agree on cell numbers. Each generator is hashed from the cell's key and field
  instead. Blocks are then sparse and aligned with no shared dictionary, at about 13 µs for each uncached generator.
- A block is all cells of one code if the query filters on the view's leading code, and otherwise the whole view. The
  measured queries then read a mean of 1.0 blocks per owner, the best case.
- Commitments are the leaves of a weight-balanced Merkle search tree with plain row counts, which also proves that an owner
  lacks a code. The view map path has the product's depth, with placeholder siblings.

## Answers, without range proofs

`cargo run --release --bin compare`, on an 8-core AMD EPYC VM, in thread CPU time. Both designs answer the same 600 standard
and 30 heavy queries in one run, and the program checks that their totals are equal. There are 100 distinct owners of 3M rows,
and each proof is verified 40 times to make 4,000. No proof is cached, and generators are. These are the means for seed 1.

| Per 4,000-owner answer | Trees, MB | Pedersen, MB | Trees, ms | Pedersen, ms | Paths | Decompression | Addition | Opening |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Standard** | 1.86 | 1.81 | 8.7 | 43.1 | 18.8 | 22.4 | 1.1 | 0.8 |
| Count | 1.67 | 1.92 | 4.8 | 37.2 | 17.1 | 19.2 | 0.8 | 0.1 |
| Trend | 1.69 | 1.93 | 5.3 | 37.1 | 17.4 | 18.8 | 0.8 | 0.1 |
| Sum | 2.34 | 2.09 | 8.2 | 48.8 | 23.0 | 24.0 | 1.2 | 0.7 |
| Histogram | 1.62 | 1.35 | 10.5 | 43.3 | 15.3 | 24.7 | 1.3 | 2.0 |
| Cohort | 2.09 | 1.91 | 14.7 | 50.8 | 23.1 | 25.4 | 1.4 | 0.9 |
| **Heavy** | 11.99 | 0.94 | 150.9 | 36.0 | 9.2 | 21.6 | 0.9 | 4.4 |

Uncached generators add 4 ms to a standard answer and 16 ms to a heavy one. Other seeds gave the same order:

| Class and seed | Trees, MB | Pedersen, MB | Trees, ms | Pedersen, ms |
| --- | --- | --- | --- | --- |
| Standard, 2 | 1.88 | 1.82 | 8.7 | 46.2 |
| Standard, 3 | 1.86 | 1.79 | 9.7 | 46.4 |
| Heavy, 2 | 14.05 | 0.95 | 255.5 | 49.2 |
| Heavy, 3 | 12.28 | 0.94 | 200.3 | 45.2 |

The opening is as cheap as the prototype said: 15 KB and 4 ms for a heavy answer. The wrong guess was that it is the main
cost. A standard proof is mostly sibling hashes in either design, and hashes do not add.

The experiment's paths are less tuned than the product's: records are byte-aligned and hashed one at a time. That does not
change the order. Even with free paths, decompression alone takes 2.6 times as long as the trees' whole standard verification.

## Updates

One owner's append of 250 rows changed 3,838 values in 1,934 blocks, over the 23 views that the queries read. Those blocks
hold 248,000 values. Updating and compressing their commitments took 17 ms, without aggregating the rows or rehashing paths.
The product's whole append to the same views took 24 ms. So updates are affordable until they need range proofs.

## The missing bound

The analyst sees only sums. In `accepts_count_of_minus_one_million_from_owner_with_600_rows`, an owner with 600 rows commits
the counts -1,000,000 and 1,000,600. Every summed count is non-negative, and they add up to the logged row counts, so the answer
verifies with 199,700 where the honest owners alone have 1,199,700. With trees that owner can move a count by at most 600.

`cargo run --release --bin range_proofs` measures one aggregated proof with `bulletproofs` 5.0. This is the first run; two
more took 0.8 to 1.9 times as long.

| Values | 32 bits: bytes | Prove, ms | Verify, ms | 8 bits: bytes | Prove, ms | Verify, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 608 | 7.5 | 1.3 | 480 | 1.7 | 0.4 |
| 16 | 864 | 88 | 6.6 | 736 | 21 | 2.2 |
| 128 | 1,056 | 557 | 39 | 928 | 157 | 11 |
| 2,048 | 1,312 | 8,465 | 665 | 1,184 | 2,359 | 246 |

These understate the cost. The library proves ranges of one commitment per value. The proof that links those to the block's
vector commitment and row count was not built, and neither were the two-sided bounds on sums.

**The rest of this section is extrapolated** from the measured value counts and the best rates per value above: 4.1 ms to
prove and 0.30 ms to verify at 32 bits, and 1.15 ms and 0.088 ms at 8 bits.

| The analyst checks each owner's block, at 32 bits | Standard, 172 values | Heavy, 1,314 values |
| --- | --- | --- |
| Answer size | 6.0 MB | 6.2 MB |
| CPU | 210 s | 1,600 s |
| CPU with batch verification, counting only two 105 ns field multiplications per bit | 4.6 s | 35 s |
| Trees, measured | 1.86 MB, 0.009 s | 12 MB, 0.15 s |

| The registry checks each update | Owner's CPU per update | Cores per registry node at 70 updates/s, unbatched |
| --- | --- | --- |
| Every changed block, at 32 bits | 1,000 s | 5,200 |
| Only the increments, at 8 bits, which is too few for sums | 4.4 s | 24 |
| The same, for only the four heavy views: at most 1,000 increments | 1.2 s | 6 |
| No range proof: increments in plaintext, commitments recomputed | 17 ms | 2 |

## Why not for heavy queries alone

The last two rows are affordable, so CPU cost alone does not exclude them. These points do:

- The analyst would take the per-owner bound on the registry's word, and a saved answer would no longer prove it. Today
  the registry is not trusted for anything in an owner's cells.
- Plaintext increments show the registry the record behind a one-row append. A range proof over only the changed cells
  discloses their keys too, and 1.2 s of proving is five times the 250 ms target for a root update.
- One wrong block fails the whole opening and names no owner. Excluding that owner needs per-owner openings or bisection.
- Heavy queries are 1% of traffic, so the saving is at most 7 to 8% of the bytes that analysts receive. Their 12 MB take about
  1 s at 100 Mbit/s, against a target of 5 s.

Reconsider this if large tables become a major share of traffic and the consortium accepts that trust in the registry.

## Not measured

The coordinator's CPU for adding blocks, the owners' upload size and proving time, identifying a faulty owner, the code-set and
wide classes, and succinct or recursive proof systems. A session that caches decompressed commitments would repeat a query
more cheaply, as one that caches tree proofs does; neither cache is in these figures.
