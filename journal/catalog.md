# The default catalog

## Problem

Standing views must fit 15 MB at an owner of 1 million rows, together with on-demand views. The standard and heavy classes
need about 4 MB. The question was how to spend the rest on the wide class, whose targets correspond to answers of about
5 MB at the median and 36 MB at the 95th percentile.

The generator's wide queries filter or group by 2 to 4 of all nine attributes, chosen uniformly, and a quarter of them sum
the amount. That is thousands of shapes. Below, a query is *served* if some view answers it within 64 MB over 4,000 owners.

The first search reached 66%. [The later catalogs](#denser-trees-and-two-budgets) are the current ones.

## First attempt: few large views, chosen by reasoning

Twelve views of mostly five dimensions, such as category x setting x payer x sex x month with the amount. The catalog took
10.7 MB and served **33.5%**, at a mean of 18 MB.

The wrong guess was that a view serves every subset of its dimensions. Formally it does. But trees split in dimension
order, so a query that leaves the first dimensions open pays for a path below each of their keys. Order and size matter
more than coverage, and a view without categories costs only 10 to 200 kB.

## Search over real proofs

`experiments/catalog-search` builds 8,568 candidates on a clinic and a pharmacy: every set of 2 to 5 dimensions, in up to
four orders, with and without the amount. It proves each of 12,000 wide queries on each candidate that serves it, which
takes a few minutes on 8 cores. A local search then minimizes the mean of the square root of the answer size, with an
unserved query counted as 400 MB, plus a price for each megabyte and each view.

*Typical* queries, 37% of the class, use one kind of code, the date and the patient's strata, and no amount or supply as a
dimension. Similar networks mostly see those, so the search can weigh them more.

| Weight of typical | Added views | Catalog MB | Served | Median MB | Typical served | Typical median MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 36 | 8.6 | 64.6% | 19.1 | 76.9% | 9.3 |
| 1 | 52 | 11.5 | 70.4% | 10.4 | 81.6% | 6.0 |
| 1 | 61 | 14.7 | 75.0% | 8.5 | 86.4% | 5.6 |
| 1 | 84 | 19.8 | 80.7% | 6.9 | 88.6% | 4.5 |
| 1 | 181 | 48.2 | 92.6% | 4.8 | 96.4% | 3.7 |
| 4 | 52 | 11.1 | 68.3% | 12.1 | 91.2% | 4.2 |
| 10 | 39 | 9.2 | 55.8% | 28.1 | 91.3% | 4.3 |
| **3 (chosen)** | **52** | **11.5** | **69.5%** | **10.9** | **91.2%** | **4.5** |
| | All 8,568 | | 98.0% | 2.7 | 99.7% | 2.2 |

The chosen row is `catalog-search CACHE 31 3 0.17` at the tag `baseline`. It was measured after the leaves of the shared slot grew from 96 to 128
bytes; the others were measured before. A weight of 3 gains ten points on typical queries for one point overall.

Two views were added afterwards, because one code by sex or age is an obvious question that the generator never asks. On
another seed the result takes 12.6 MB and serves 67.1%.

**The wide class misses its targets with every catalog that this search found within the budget.** The curve is flat: four
times the memory still leaves 7% waiting.

## Cost model

The planner cannot see owners' trees, so it estimates from the schema. Estimate divided by real size, on wide queries:

| Model | 5th, 50th, 95th percentile | Mean answer above that of the best view |
| --- | --- | --- |
| Fixed bytes for each cell | 0.70, 1.28, 3.46 | 2.4% |
| Cells grow with their counts; fewer distinct amounts; list entries share paths | 0.73, 1.36, 2.67 | 2.8% |

The three changes were measured only together. They did not improve the choice of views, which was already close to the
best. They matter at the thresholds: servable queries estimated above 64 MB fell from 45 to 31 in 1,000, and the median
estimate for a code set on standing views fell from 2.5 to 1.3 times its size. The planner's threshold for waiting is 80 MB
to offset the remaining bias, and it then runs 65.7% at once.

## Denser trees and two budgets

At peak, the unserved third declared about 7 single-use views a second, which [overloaded the network](baseline.md). The
roofline is the last row of the table above: 98% with every view. Each change below is measured by itself, on one catalog
of 236 views at 3 million rows, in which the sampled clinic has 46.8 MB and 93.0% are served at a median of 4.54 MB.

| Change | Without it | Kept |
| --- | --- | --- |
| A logarithmic level for amounts: about ten keys instead of hundreds | 57.6 MB, 86.7%, 5.65 MB | Yes |
| [Pages](tree-memory.md) | 64.5 MB | Yes |
| A second catalog for the budget of 50 MB | The compact catalog serves 86% at 3 million rows | Yes |
| Trying the neighbors of selected views, instead of one order for each set of dimensions | With it, 93.4% and 4.26 MB | Yes |
| Filtering category views to `code IS NOT NULL` | With it, 47.0 MB, 93.0% and 4.46 MB | No |
| [Interleaved splits, or coarse levels first](tree-memory.md#split-order) | No difference | No |

The filter was expected to save memory, since half of a clinic's rows have no drug. But those rows fill few, dense cells.
Its 2% of bytes would not pay for weaker audits, which compare only unfiltered views with all others.

The level has steps of 1, 2 and 5. The generator's thresholds would need only 1 and 5, but analysts also ask about 20.

The search no longer weighs typical queries more. It takes a budget, and prices the memory that an append copies too. It
first sampled one clinic, which was a small one: a catalog planned for 47.9 MB took a mean of 51.1 MB on 48 other owners,
and served 94.9% in the search. It now samples two, and its figure is still 1 to 5% low, so the budgets below allow for that.

| Catalog | Arguments | In the search | On another seed, with the planner |
| --- | --- | --- | --- |
| Compact | `--rows 1000000 --view-overhead-megabytes 0.05`, budgets of 13.8 and then 13.5 | 86.1%, 4.38 MB | 86.6%, 4.67 MB |
| Full | `--rows 3000000 --view-overhead-megabytes 0.1`, budgets of 48 and then 46.6 | 94.1%, 4.29 MB | 93.9%, 4.52 MB |

The first budget ran with `--rounds 2`, for up to 15 minutes on 8 cores, and the second with `--rounds 0` on its cache.

**The 95th percentile is still a wait for a view.** Most of the remaining queries have no view with their attributes. At
the margin a point of the served share costs about 4 MB. The budgets also hold only for the mean owner: the largest of ten
is 5% and 13% above them.

### The cost model again

With more and denser views, estimates were 1.2 times the real size at the median. Constants were fitted by coordinate
descent on 3,000 wide queries for each catalog, and on the other classes. For the full catalog:

| Model | Estimate divided by size: 5th, 50th, 95th percentile | Answer above that of the best view | Served |
| --- | --- | --- | --- |
| Before the fit | 0.69, 1.18, 2.27 | 3.6% | 91.8% |
| Fitted | 0.63, 0.98, 1.50 | 1.6% | 92.4%, of a possible 92.5% |

The fit made a cell almost free, and found that terms for gaps and for dictionary keys added nothing. That was true only
of the sample. It halved the estimate of a table of all categories, and let a view of a million singleton cells pass the
size limit, which a test caught. Both terms are in the model now, with estimated constants.

### Audits

An audit downloaded all standing views of one version within 50 s. The full catalog of 3 million rows took most of that
over a 20 Mbit/s uplink, so a larger honest owner would have been reported as incomplete. Audits now divide such a catalog
into groups of about 25 MB (40 MB by the auditor's estimate), each with the basic views. The price is that two added
views are compared only when they fall in one group.

## Not tried

- One view for each kind of code with the category and all other attributes. A queried category has a few thousand rows at
  an owner, so this would serve every query on one category in an estimated 20 to 40 MB. It exceeds the disclosure limit of
  five dimensions.
- Views filtered to the generator's four amount thresholds. They would fit the benchmark and no real analyst.
- Shorter paths to the most used views of the shared slot. The path is about 260 bytes, a quarter of the median proof, but
  use is so even that weighting would save only an estimated half of a level.
