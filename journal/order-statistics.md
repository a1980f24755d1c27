# Order statistics, bands and rates

## Problem

A drug-utilization study needed medians, age bands and rates. Analysts computed them in pandas, outside the saved evidence.
Owners evaluate and prove only row scans: a filter, a grouping and sums. A new kind of scan would need its own index code,
proof and review, so each feature had to reduce to row scans inside the verifier.

## Order statistics

A histogram certifies the value with some rank if the range that holds the rank has room for one value. The plan therefore
carries boundaries, not a claimed value. The verifier either finds the value or returns a finer plan, so the search and
the check are one function, and a wrong hint can only fail.

The table gives the requests, and the cells of the last request, for the median of 1,000,000 log-normal amounts at one
owner (median 25.00, sigma 1.2; the groups' log medians have a standard deviation of 0.5). It comes from a NumPy model of the
search, which starts from boundaries at 1, 2 and 5 times each power of ten.

| Method | 1 group | 10 groups | 100 groups |
| --- | --- | --- | --- |
| Group by the exact value | 1; 49,013 | 1; 230,700 | 1; 591,909 |
| Halve each range | 13; 29 | 14; 1,146 | 14; 53,320 |
| 1,000 parts for each range | 3; 1,018 | 3; 30,329 | 3; 294,804 |
| **128 parts in all, 8 to 64 for each range** | 3; 126 | 4; 3,006 | 5; 82,546 |

On a cluster of two owners with 1,000,000 rows each, `stats.answer_bytes` of `vfq query --max-unproved-share 1` gave these
sizes for one owner, over all requests:

| Statement | kB |
| --- | --- |
| `GROUP BY dispense_amount`, from which a median could be read | 28.0 |
| `MEDIAN(dispense_amount)` | 2.0 |
| The same for each of 10 years | 4.6 |
| The same for each of 99 drug classes | 130.7 |

A scan has one partition for each attribute, so all groups share the boundaries and the cells grow with the square of the
groups. Two remedies were considered and not built:

- Keeping only the two boundaries around each value in the last request. Owners and rows change between requests, and a
  value that has moved by one cent would restart the search. Boundaries that only accumulate make it end.
- A filter with one alternative for each group, which selects only that group's range. The cells would be linear, but it
  needs a second scan for the counts below each range, and owners would prove a long disjunction.

## Bands

`CASE` could be one scan for each branch. It is one scan whose classes are the combinations of the sets that the conditions
test, so 18 age bands cost one leaf and one proof. A result group is found by evaluating the expression on one value of
each class, which also covers conditions on several columns and on owner columns.

## Rates

`FILTER` could likewise be a class of the main scan. It is a scan of its own, because then it adds no grouped attribute
under the disclosure limit, and standing views can serve it.

The random comparison with DuckDB corrected one guess. `ROUND(x, 2)` is not `round(x * 100) / 100`: DuckDB rounds the exact
binary value, so 0.015 becomes 0.01. Its cast to `DECIMAL` does round the product.
