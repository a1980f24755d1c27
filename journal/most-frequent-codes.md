# Most-frequent-code tables

## Problem

`GROUP BY code ORDER BY COUNT(*) DESC LIMIT 10` returns ten rows but opens every cell: 118 MB for diagnosis codes at
4,000 owners of 1M rows, and about 16 MB for their categories.

## Subtree counts as bounds

A pruned subtree's count bounds every key in it. `experiments/top-k-bounds` prunes real trees of 200 owners of 1M to 5M
rows. It knows the ranking and picks the best threshold, so a real protocol would need further rounds. Bytes per owner:

| Limit | Categories, of 4,174 | Codes, of 37,712 |
| --- | --- | --- |
| 3 | 3,194 | 5,012 |
| 10 | 3,351 | 6,228 |
| 20 | 3,680 | 7,481 |
| 50 | 4,002 | 11,549 |
| 100 | 4,131 | 17,798 |

For categories the best case saves 4 to 20% at the usual limits, less than a second round trip costs, because a hash is
as large as a dozen cells. For codes it would win, but it needs a new kind of scan, pruning by count in the prover and
the verifier, and sums of bounds over boxes that differ between owners. Not adopted.

The first version of the experiment opened only the top `k` codes, and made a limit of 3 cost twice as much as a limit
of 10. The runner-up then sits in a pruned subtree, whose other rows lift its bound above the last result.

## Prefix counts as bounds (kept)

The category view already holds bounds that align across owners. Two ordinary queries over one owner set prove the
table: the count of each prefix, and the table restricted to the largest prefixes. The verifier derives both from the
SQL and compares two numbers. No proof format changes.

Diagnosis codes at 4,000 owners of 1M rows, with `vfq query --save` and `vfq verify` on one busy 8-core VM, one run each:

| Limit | Proofs | `vfq query` | `vfq verify` |
| --- | --- | --- | --- |
| 10 | 51 MB | 2.0 s | 0.5 s |
| 20 | 72 MB | 2.3 s | 1.6 s |
| 100 | 130 MB | 4.7 s | 2.6 s |
| Every code | 118 MB | 4.8 s | 2.3 s |

That is about twice the bytes of the best case above. An opened prefix costs its own path, and frequent prefixes have
the most codes. So the client uses bounds only if it would open at most 5% of the prefixes: limits up to 28 for
diagnoses and 11 for drugs. It opens three prefixes for each result row, and triples that until the table is proved.

For the top 10 drugs, 8 owners sent 9.9 kB each. That first looked like a loss against 9.0 kB, but the comparison had
used a view that the session had just learned. The standing view, which also holds sums, costs 24 kB.

The price is that the table's completeness rests on two views of each owner. One that understates a category can hide
its own rows of a code, as it could by understating the code. Both contradict its other views, so the audit finds both.
