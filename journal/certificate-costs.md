# One cost function for certificates

## Problem

The leader charged estimated rows and literals, and the owner the rows that it read. Statements that read few rows could still need a section each,
or 400,000 pieces each. An owner must decide on its reply path, in about a microsecond, and before it knows the period's other results.

## Decisions

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Bounding sections | Each scan has a static key, and the prover merges keys only afterwards. A charge for each key and column is then an upper bound | Repeating the prover's first fit in the budget. The prover sorts by digest, and an arrival order can need 5 sections where that order needs 100. One shared section, filled greedily, lets one analyst make all others pay |
| Memory of claimed values | The prover starts another section after 2^19 | A limit in the budget. The owner knows only an upper bound of the distinct values, and one period can overlap several budgets |
| Counting claimed values | The sum of the cell counts, up to a bound from the ends of the index's dictionaries | A set or a sketch of the keys, which costs time for each cell of each reply |
| Distinct literals | Only the leader stores them, since they are the same for all owners | A set at each owner |
| The base section | A capacity of its own | Charging the first analyst after each of the owner's retractions |
| Counts of the population | 2,048 jobs in a span are free, since the prover has tables for about 2,700 | Four times their rows for all, which would refuse the ordinary traffic of an owner of 50 million rows |

Two guesses were wrong. Charging each threshold its memory gave 440 MB for a realistic period, because most conditions repeat, so now only the leader charges
the distinct ones. And 500 ns for a cell was below the measured time of results with a million groups.

## Measurements

Single runs of `certificate_benchmark` at a load average above 100 on 32 cores, in CPU seconds. A charge includes the base section. No scan was refused with a capacity of 600 s.

| Statements | Rows | Leader | Owner | Proving | Owner's memory charge, MB |
| --- | --- | --- | --- | --- | --- |
| 179,933 realistic ones, clinic | 3M | 86 | 103 | 45 to 48; 53 before | 237 |
| The same | 5M | 86 | 132 | 96 | 243 |
| The same, pharmacy | 1M | 62 | 64 | 21 | 219 |
| 48,000 of them, pharmacy | 600k | 18 | 18 | 10 | 58 |
| 199 bucket widths | 1M | 7 | 21 | 4.4 | |
| 299 exact histograms with different thresholds | 1M | 10 | 315 | 2.9 | |
| 1,000 small exact histograms with conditions on a later column | 1M | 48 | 308 | 89 | |
| The same with conditions on an earlier column | 1M | 6 | 32 | 11 | |
| 19 tables by code and day | 1M | 4 | 9 | 9.4 | |

The last five rows predate the doubling of the rate for cells, and all predate the leader's 30 µs for each literal's verifiers. The leader charges the realistic period 351 MB.
An owner takes 0.4 to 1 µs for a load, and 0.1 to 0.2 µs to charge it, with warm caches. The rates of announced columns follow a tester's measurement of 1.7 s for a section of 32 on 100,000 rows.

## Overcharges that a model tester found

| Charge | Correction | Rejected |
| --- | --- | --- |
| One key for each row of an announced column, also where it is NULL | The index keeps each column's count of non-NULL rows, which it already computed. Appended values now pay too | Scaling the capacity of the certificate with the rows. Certifiers accept only 256 MiB |
| An opening for each announced column | One for each column group of a section. Finding the group walks the schema up to the attribute | Groups estimated from IDs, which texts of several words make wrong |
| Each repetition of a result | A result of at least 2 ms is proved, and so charged, once for each version. Its memory is charged each time, since the prover holds each reply | Once for each span. Versions of several scans alternate in the prover's order, so each can need another section |
| A burst in one period of 2 s | The leader pools 10 s, as owners do. Each period pays for its own sections and literals | A capacity of 10 s for each period, which owners could not sustain |

## The reply path

For 179,933 realistic scans, an owner's loads take 119 ms and their charges 19 ms, beside 4,900 ms of evaluation. The capacity and the span are now computed once for each reply instead of
each scan, which was not measured alone. An owner that certifies nothing skips the loads, and saves those 2.4%. That includes the simulated owners outside `--certified-share`.

## What remains

- A burst of retractions exceeded the budget of a large owner, and the memory ended at 690 statements a second. [Both are fixed since](bugs/large-owner-budget.md).
- A period can overlap two of an owner's budgets, for each of two coordinators, and a restart starts another. The deadline of three periods absorbs much of that in time. In memory only the leader's budget bounds it.
- A numeric column's dictionary can be a range, so the bound of its values can be its rows. Different fine histograms of a large owner, or one at many versions, are then overcharged, as in the sixth row.
- Owners of 50 million rows are not measured. The charge for rows is linear, and the prover's time is not once its batches exceed the cache.
- The row proofs of samples have limits of their own, and no charge.
