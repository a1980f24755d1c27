# Finding the owners that need a row proof

## The problem

A default query with 175,411 groups and three measures, on 60 owners of 25,000 rows, never got an answer. With `--no-cross-check` it
took 3 s. Otherwise it failed after 86 s and 63 s of the analyst's CPU, because the checkpoints of three attempts expired. The error
blamed late row proofs, but the client's profile was led by the rule that selects them.

The client kept the owners with a record in a cell that might be large, and bisected those with summaries. One record can make a sum
large, so it kept everyone. In a sparse table the maxima of a half are nearly its totals, so no half was cleared. Each level then built
ordered maps of all cells again.

## Choice

The pass that filters by counts already has each owner's decoded cells. It now applies the exact rule to the owners that pass the
filter, and the bisection is gone. For many groups, the owners' partial claims are also built on several threads.

| Statement | Groups | Before | After |
| --- | --- | --- | --- |
| Three measures by day, payer, setting and sex | 175,411 | No answer | 6.3 s, 12.0 s of CPU |
| A sum by diagnosis category and sex | 4,657 | 2.0 s of CPU | 1.1 s of CPU |
| The 50 drugs with the greatest sums | 50 returned | 1.2 s of CPU | 0.85 s of CPU |
| A count by diagnosis | 12,420 | 2.1 s of CPU | 1.0 s of CPU |

These are single runs of `vfq query` in the test profile, on a busy shared machine, and include the checks of 20 to 60 row proofs.
The last three named the same owners before and after. The two changes were not measured separately.

What remains is mostly the comparison of group keys, in the ordered summary that each partial claim needs.
