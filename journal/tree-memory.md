# Tree memory and split order

## Problem

Standing views served 66% of wide queries, and [the catalog search](catalog.md) showed that memory set that share. Two
things could raise it: cheaper cells, or trees that each serve more queries.

Sizes are exact, and include the allocator's size classes. Times are from an 8-core AMD EPYC VM, where two runs differ by
up to 20%. [`experiments/split-order`](../experiments/split-order) has the variants.

## Roofline

A tree cannot be smaller than its records, which proofs copy. Those average 1.3 to 1.5 bytes a cell. The 85 views of the
time took 2.7 bytes a cell at 1M rows, because each leaf of 100 to 400 bytes also had an allocation header and an inner
node of 160 bytes. So layout alone could at most halve the memory. Trees now take about 1.35 times their records.

## Pages

A subtree below a size limit is one allocation with its records in preorder, and no hashes. The prover hashes the parts
of a page that it prunes. An append copies and rehashes each page that it changes.

A page also holds each leaf's totals and the length of each left child. Both follow from the records, and cost an
estimated 5%. But with them the prover decodes no totals, and pages do not depend on the record format.

A catalog of 236 views at a clinic of 3M rows, by the page size in the shared slot:

| Page bytes | Memory | Copied by an append of 250 rows |
| --- | --- | --- |
| One leaf | 64.5 MB | 11.3 MB |
| 496 | 55.3 MB | 10.4 MB |
| 496 for frequent keys, up to 3,056 for rare ones | 51.4 MB | 10.6 MB |
| 1,024 up to 1,520 | 46.8 MB | 11.5 MB |
| **2,032 (chosen)** | **43.4 MB** | **13.3 MB** |
| 4,080 | 41.3 MB | 17.4 MB |

At peak an owner has about one superseded version, so the sum of the columns is what counts. The wrong guess was that
pages would multiply the copied bytes. Up to 1.5 KB they copy no more than the inner nodes that they replace.

A catalog of 142 views on 40 owners of 1M rows, two runs each. Proving includes compiling the scan, on cold memory.

| Pages of standard views; of others | 19 standard views | All views | Standard proof | Wide proof | Append |
| --- | --- | --- | --- | --- | --- |
| One leaf; one leaf | 4.0 MB | 20.7 MB | 5.2, 5.5 µs | 61, 67 µs | 64, 71 ms |
| **128 up to 1,024; 2,032 (chosen)** | **2.9 MB** | **12.8 MB** | **5.6, 4.8 µs** | **75, 74 µs** | **87, 72 ms** |
| 496 up to 2,032; 4,080 | 2.2 MB | 11.6 MB | 6.4, 6.2 µs | 94, 94 µs | 96, 87 ms |
| 2,032; 1,024 up to 1,520 | 1.7 MB | 12.6 MB | 10.5, 12.2 µs | 74, 78 µs | 77, 81 ms |

The mean wide proof here has 9 KB, because it includes the queries for which the planner would rather wait.

## Leaves

The same 236 views. A leaf with one in `n` of the rows may have `base + n / rarity` bytes.

| Base, rarity | Memory | Median answer |
| --- | --- | --- |
| 128, 20 (before) | 46.8 MB | 4.54 MB |
| 64, 20 | 47.5 MB | 4.55 MB |
| 96, 20 | 47.1 MB | 4.51 MB |
| 192, 20 | 46.5 MB | 4.64 MB |
| 128, 5 | 46.3 MB | 4.72 MB |
| 128, 100 | 47.8 MB | 4.38 MB |

Within pages, larger leaves no longer save memory. So leaves became smaller: 96 and 100. Tables of all categories open
every leaf, and grew by 8%, measured together with a change of the record format.

## Split order

The expectation was that a k-d tree, which alternates between dimensions, would serve every subset of them and so replace
several views. The variants choose the dimension with the fewest splits so far, and always split categories first.

| Splits | The same 236 views, 3M rows: served, median, mean | Its own search, 14 MB at 1M rows: served, median, mean |
| --- | --- | --- |
| **In dimension order (kept)** | **93.0%, 4.54, 7.05 MB** | |
| The same, by years, quarters and decades of age first | 93.0%, 4.54, 7.06 MB | 85.4%, 4.39, 6.50 MB |
| All dimensions interleaved | 92.9%, 5.06, 7.69 MB | |
| The same, with coarse levels first | | 85.1%, 4.75, 7.00 MB |
| Adjacent numeric dimensions interleaved | 93.1%, 4.53, 7.03 MB | |
| The same, with coarse levels first | 93.1%, 4.54, 7.07 MB | 85.5%, 4.33, 6.51 MB |
| Each view in the best of the three searched shapes | | 85.2%, 4.39, 6.58 MB |

Searches vary by about 0.4 points, so none of these is a gain, and appends keep their simple sorted merge. There are two
reasons. Eight or nine in ten unserved queries have no view with their attributes at all, which no shape changes. And a hash costs
as much as about 40 cells, so a proof wants few large boxes, while interleaving cuts the rows of one payer or one group
into many small ones.

## Appends

An append of 250 rows to 229 views took 139 ms. By the profile about a third is BLAKE3, one input at a time, and most of
the rest is decoding and encoding the changed leaves and the cache misses on the way to them. Hashing all changed pages
across SIMD lanes would save an estimated quarter, but nodes would have to exist before their hashes do. It was not built:
an owner appends about once a minute, which takes 0.2% of a core. It was built later, for [restarts](restart.md).

## Not tried

- Keeping only the hashes of rarely used views, and deriving their cells from one sorted copy of the rows. Every append
  would have to aggregate the rows of each changed leaf again.
- Thin pointers without weak counts, for inner nodes of 128 bytes instead of 160: an estimated 3%.
