# The row index

## Problem

Most realistic statements have no standing view, so each owner must evaluate 300 statements a second from its rows. The targets
were a mean of 15 µs at 3 million rows and 150 µs at 50 million, with decoding and encoding, in at most 18 bytes a row.

A prototype took 10 to 14 µs in 24 bytes a row. It assumed ten fixed years, 16-bit codes from a dictionary that all owners share,
no announced attribute, no `OR` and AVX-512, and it did not count compiling the statement.

**The memory target is met (14.3 bytes). The time targets are missed: 34 µs and 281 µs.** All times are from one core of a
shared Zen 4 VM. Run at the same moment on the same statements, the prototype took 18 µs, plus 6 µs to compile.

## Roofline

A mean statement at 3 million rows reads 21,000 rows in 49 spans, which is 36 kB (the prototype: 82 kB). One core reads 8 to 18 GB/s
in such pieces, so that takes 2 to 4.5 µs. Five dependent cache misses (two dictionary levels, directory, period offsets, rows) add
about 0.6 µs. The floor is therefore 3 to 5 µs.

The index is far from it because it is bound by instructions. With each statement repeated, so that the caches were warm, it took 32.5 µs
against 35.3. The profile is flat: no function has more than 12%.

| Part of the mean of 33.5 µs | µs |
| --- | --- |
| Cost statements (5%), mostly the few without a code list, which read about a million amounts | 6.6 |
| Most frequent codes (3%) | 6.1 |
| Denominators (12%) | 2.2 |
| Everything else | 18.7 |

An owner of 30,000 rows still took 10 µs, so about a third of the mean does not depend on the rows.

## Design

- **Bit-packed ranks, one column each.** A statement reads only its columns, and any attribute type fits. Byte-aligned columns
  were estimated at 18 bytes a row, with no margin. Bit-sliced columns filter faster, but grouping by month would need a transposition. Neither was built.
- **No amounts in the date projection.** They would add about 3.6 bytes a row. A sum without a code list reads a code projection.
- **A cube of 16-bit prefix sums over the four strata, with time innermost.** A box is 2 to 4 vectors of 240 bytes. The arithmetic wraps, and is exact
  because a period has at most 65,535 rows. A clinic's cube has 1.6 MB, where the prototype's had about 11.
- **Immutable segments with their own dictionaries.** A version is a list of pointers, and a new code renumbers nothing. The price is one plan
  for each segment. After a merge, older versions keep the replaced segment (up to 100 MB) for 60 s.

What each part gains by itself, from runs that alternate within one process:

| Variant | Mean, µs | Rows read |
| --- | --- | --- |
| Everything | 33.5 | 21,000 |
| No cube | 87.6 | 153,000 |
| No period offsets | 48.8 | 56,000 |
| Period offsets only bound the window, and every date is read | 38.2 | 22,500 |
| Few cells are counted in memory, not with vector comparisons | 37.8 | 21,000 |
| No prefetch of a batch's columns | 34.8 | 21,000 |
| AVX2 | 39.7 | 21,000 |
| Portable | 94.1 | 21,000 |

## What was tried

| Change | Effect | Kept |
| --- | --- | --- |
| An explicit kernel for dictionary nodes, and reuse of the previous leaf. The compiler had turned a sum of 16 comparisons into 16 mask shifts. | Searches from 13.6% of the time to 4.2% | Yes |
| No `array::map` in the counting loop, where it was not inlined | 5.5% | Yes |
| Counting each combination of small groups from bitmaps | 38.1 to 37.7 µs, for 80 lines | No |
| Prefetching 1 to 7 batches ahead | 37.4 against 37.6 to 37.8 µs | No |
| Prefetching inside the unpacking loop | 32.3 to 34.3 µs | No |
| Batches of 2,048 rows | 34.0 to 36.4 µs | No |
| Period offsets from 120 rows a code | 34.0 to 34.5 µs, and 0.2 bytes a row | No |
| Splitting `OR` over the cube's dimensions into disjoint cases | That shape from 669 to 53 µs | Yes |
| Reading only the rows that have a very sparse attribute | That shape from 1,033 to 317 µs | Yes |

The wrong guess was that cold memory would dominate. Three of the failed attempts addressed it.

A month with more than 65,535 rows is split. At first its small remainder shared a period with the next month, so neither month could be
counted from the cube. Only the run at 50 million rows showed it: denominators took 690 µs, and now take 113.

Not tried: sums of amounts in the cube (about 1.6 more bytes a row), which would serve sums over all rows, and a counts table by code and
stratum for the most frequent codes. Groups with more than 2^22 possible keys use a hash table, at about 100 to 150 ns a row.

## Building

The first build moved each column to its final order with one gather, which missed the cache for every row. An owner of 50 million
rows restarted in 15.7 s on 4 shared cores, with 20 s of CPU, 63% of it there. Two counting sorts (to date order, then to code order) write to a few
thousand cache lines at a time: 7.6 s, with 8 s of CPU, but a peak of 1.25 GB. Segments of 6.5 million rows instead of 8.4 lowered the peak to 1.12 to 1.16 GB,
with restarts of 6.8 to 8.8 s.

## Encoding of cells

This was the first encoding. [The encoding of cells](cell-encoding.md) describes its replacement.

The prototype computed 90 bytes on average and 16 at the median for bit-packed blocks, with a shared dictionary of codes. An adaptive
exponential Golomb code gives 96 and 16, and carries the codes itself. It has no header or parameter, so equal cells are equal
bytes, and keys cannot repeat or descend. Its decoder is serial. One load for each integer, and a copy of the loop for keys of one word,
together reduced the analyst's time for a mean result from 2.55 to 1.93 µs. Results by code are the slowest, at 15 µs, because each text key is looked up twice.

## Measurements

One core of a shared 32-core AMD EPYC (Zen 4) VM, on the realistic workload. A time includes decoding the scan and encoding its
cells. Rounds of 12 statements visit the owners in turn, so the rows are not in the cache. The ranges are from runs with 2 to 12 owners while other
processes used every core.

```text
cargo run --release -p vfq-sim --example index_benchmark -- --seed 2 --rows 3000000 --owners 60 \
  --workload workload.jsonl --diagnosis-codes diagnosis_codes.csv --drug-codes drug_codes.csv
```

| Rows | Mean, µs | Median, µs | Target for the mean | Bytes a row |
| --- | --- | --- | --- | --- |
| 1 million | 22 to 23 | 13 to 15 | | 15.2 |
| 3 million | 25 to 40 | 13 to 21 | 15 (missed) | 14.3 |
| 50 million | 325 | 105 | 150 (missed) | 15.0 |

AVX2 takes 1.2 times as long, and the portable code 2.5 times. An append of 250 rows takes about 0.5 ms, and one that merges into a
large segment up to about a second. The analyst adds a mean result in 1.7 µs. An announced attribute adds about 2.5 times its
bits to each row, unless few rows have it.

Without `--workload`, the command times rarer shapes. At 3 million rows:

| Shape | Mean, ms |
| --- | --- |
| `AND` or `OR` of both kinds of code; `OR` of age and payer, or of age and a code list; an announced attribute with a code list; classes of age | 0.03 to 0.09 |
| Groups by week or day; `NOT IN` or an announced attribute over one year | 0.1 |
| An attribute that 0.1% of rows have | 0.3 |
| 5,000 literals; thousands of class boundaries | 0.6 to 0.8 |
| A group for every code; 50 pairs of code and age | 1.6 to 2.3 |
| Groups by an announced attribute, or a sum by month, over all rows | 2.8 |
| A group for every pair of codes | 32 |

The generated `heavy` and `wide` statements of `vfq bench` take 0.2 and 0.7 ms on average. The leader's
estimate of a scan's time is within a factor of two for 87% of realistic statements, and for 75% of those two classes.
