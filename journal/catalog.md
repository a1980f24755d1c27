# The default catalog

## Problem

Standing views must fit 15 MB at an owner of 1 million rows, together with on-demand views. The standard and heavy classes
need about 4 MB. The question was how to spend the rest on the wide class, whose targets correspond to answers of about
5 MB at the median and 36 MB at the 95th percentile.

The generator's wide queries filter or group by 2 to 4 of all nine attributes, chosen uniformly, and a quarter of them sum
the amount. That is thousands of shapes. Below, a query is *served* if some view answers it within 64 MB over 4,000 owners.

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

The chosen row is `catalog-search CACHE 31 3 0.17`. It was measured after the leaves of the shared slot grew from 96 to 128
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

## Not tried

- Splitting dimensions alternately instead of in order, so that one tree serves several orders.
- One view for each kind of code with the category and all other attributes. A queried category has a few thousand rows at
  an owner, so this would serve every query on one category in an estimated 20 to 40 MB. It exceeds the disclosure limit of
  five dimensions.
- A larger default for larger owners. The catalog takes 19.8 MB at 3 million rows, where 50 MB are allowed.
- Views filtered to the generator's four amount thresholds. They would fit the benchmark and no real analyst.
