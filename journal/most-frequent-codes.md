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

That design ended with standing views. Rounds then fetched every cell again: 15 to 296 MB at full size, and a quarter of those
statements failed.

## Rounds: ranges from a sample (kept)

### Options

`experiments/ranking-ranges` counts the cells of one owner with real diagnosis weights and synthetic drug weights. Each owner has up to 40%
of its rows in one more chapter. The prefix bounds know the ranking, so they are a best case. The ranges come from a sample of 31 owners.

| Key; matching rows of an owner | Limit | All cells | Prefix bounds | Ranges |
| --- | --- | --- | --- | --- |
| Diagnosis; 2M | 10, 20, 100 | 17,764 | 2,223, 2,441, 5,033 | 343, 471, 1,133 |
| Diagnosis; 100,000 | 10, 20, 100 | 6,668 | 1,768, 1,920, 3,252 | 346, 456, 1,137 |
| Diagnosis; 5,000 | 10, 20, 100 | 1,551 | 859, 914, 1,339 | 345, 464, 1,141 |
| Category; 2M | 10, 20, 100 | 1,686 | | 188, 248, 553 |
| Drug; 2M | 10, 20, 100 | 3,500 | 929, 978, 1,338 | 201, 246, 598 |

- **Prefix counts** miss the target of 2.5 kB for each owner: the categories alone have that size, and a hint from all owners fetches them twice.
- **Two scans**, one with the candidates' cells and one with bounds, would need a new rule for row proofs, since each has another total.
- **One scan that groups by `Classes`** needs no new message, proof or rule. A candidate is a range of one key. The scan keeps its filter, so
  an owner's total, the deciding cells, the disclosure limits and the masks stay as they were. Classes are also dense, and take 1.3 bytes.

A range gets a third of the count of the sample's last row. With a half, 0 to 20 of 20 samples decided the table, and typically 15. With a
third, 31 owners always did in the model. Two real owners of the simulator still failed, because one's specialty inflates the last
row, so the margin is now `3 (1 + 2 / m)` for m owners. After that, 30 statements on 30 owners took 2.3 to 3.2 kB for each owner at a limit of 10,
of which the sample is most, and 3.6 to 5.5 kB at 100.

If the ranges do not decide, a second hint asks all owners for the frequent ranges. A larger sample would not find the one owner that has a
code of its own. All cells are the last resort.

### Gain

1,000 owners of 200,000 to 600,000 rows with WAN delays, on 12 cores of a busy machine, without row proofs, one run each. This was before the last
change to the margin and to the threshold for a hint. Bytes are for each owner, and include the hint.

| Statement | Bytes before | After | ms before | After |
| --- | --- | --- | --- | --- |
| Diagnoses, limit 10 | 22,069 | 848 | 1,458 | 264 |
| Limit 20 | 22,069 | 961 | 1,514 | 272 |
| Limit 100 | 22,072 | 1,783 | 1,227 | 474 |
| Adults in one year, limit 10 | 9,779 | 543 | 986 | 368 |
| Patients, limit 10 | 48,719 | 2,419 | 2,467 | 809 |
| Categories, limit 10 | 1,762 | 313 | 244 | 200 |
| Drugs, limit 10 | 4,819 | 394 | 593 | 211 |
| Drugs with their cost, limit 20 | 11,634 | 1,242 | 598 | 312 |
| Diagnoses of one drug class, limit 10 | 591 | 604 | 144 | 223 |

The last row is the loss: the estimate asks for a hint, which shows that all cells are cheaper. At a clinic of 3M rows, that applied to 82 of the
realistic workload's 1,318 rankings. Ranges replaced 383, from 9,058 bytes on average, and the other 853 had 368 bytes.
A scan with ranges also takes about 8 bytes for each of them on its way down to every owner.

### Certificates

I expected fewer cells to make certificates cheaper. But all scans by exact code had shared one grouping, and each ranking now has its own.
One period of 179,108 statements at 3M rows has 1,008 of them. CPU seconds in the development profile, one run each:

| | Prove | Verify | Cells, MB |
| --- | --- | --- | --- |
| All cells | 51.2 | 4.2 | 23.4 |
| Ranges | 76.2 | 3.9 | 14.1 |
| And the jobs that do not read a digit's dimension are added up first | 64.5 | 3.9 | 14.1 |
| And a run of one group is multiplied once for each point, instead of for each row | 54.8 | 3.9 | 14.1 |
| All cells with both changes | 49.6 | 4.1 | 23.4 |

Before these, verification had risen from 2.3 to 3.3 s in a third of a period, because sections hashed a grouping again for each of its values.
Those rankings claim about 390,000 values, and a section holds 524,288. More rankings would need a second section.

### What remains

- Cohorts keep all cells, since their disclosure limit allows 32 classes. They can only rank prefixes.
- A ranking by a sum, or by two keys, keeps all cells. A negative amount would defeat the bound.
- A hint waits for a late owner of its sample like any small query, for about 2 s.
- A dishonest owner can make a statement fetch all cells after two wasted attempts.
- Without the owners that stay uncertified, ranges that barely decided a table can fail to. Finalization then asks to repeat the query.
