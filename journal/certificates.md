# A general prover and verifier of certificates

## Problem

Proving each answer takes tens of milliseconds, so few are proved. A prototype proved all results of ten minutes at once, but only conjunctions with one sum on the
nine base columns, without retractions, on one thread, with all rows in memory. Its verifier spent 11 s on planning for each owner.

## Decisions

- **Group weights are hashes of the seed and the value.** The prototype drew them from the transcript, so it first needed every claimed value, and decoded all cells into
  maps twice. Now one pass with `CellAccumulator` collects the values and the total. Filters become keys once for all owners.
- **Two kinds of pass replace a routine for each column.** A joint pass binds several small columns and keeps a table for each class of terms. A digit pass binds up to 7
  bits of any column into one matrix. The prover uses the first while its tables fit the memory limit. The codes are bound before the amount and the days, because then no
  terms have to be merged along code lists.
- **Rows come in batches.** Every pass is linear in the rows, so a batch that does not fit the cache is read again.
- **Marks have a key range for each kind of chunk.** That forces every retraction to match a row of the first root, at no extra cost. The lookup's prover assumed that a
  listed key has one tag, and had to change.
- **Every section also counts all rows.** Otherwise a period whose filters cannot hold has W = 0, which the verifier must reject.

## Measurements

3 million rows, ten appends, 179,449 statements. Single runs in CPU seconds, at a load average of 60 to 160 on 32 cores, without LTO. The row index took 7.0 to 9.3 s for
the same work in these runs, so differences below 30% can be noise. The prototype's figures are from a quieter machine, on one thread.

| Prover | Proving | Of which the joint pass | Verifying |
| --- | --- | --- | --- |
| Prototype | 71 | 23 | 12.0, of which 11.1 is planning and totals |
| First version, AVX-512, incremental build | 143 | | 4.6 |
| AVX2, and a loop for one table times row weights | 142 | 61 | 3.0 |
| A grouping's table absorbs the term's weight; one code generation unit | 121 | 50 | 3.7 |
| Counts by date for scans without a code | 104 | Not measured | 2.6 |

The last two changes were measured in this order only, and the first of them not apart from its build setting. Proving added 884 MiB, and the certificate has 0.97 MB, as in the prototype.

The guess that scans without a code could simply read all rows was wrong: those 1,903 jobs took 23.5 s, the worst gap. Cumulative counts by date, as in the prototype, replace the rows for counts.

## Reaching the prototype

The row sum's 27 s against the prototype's 5 s were no defect of the circuit. In runs side by side it takes 24 s with AVX2 and 12 s with AVX-512. The rest of the gap is
attributed to the shared machine, and was not measured on an idle one. Most of the time was in the passes, which added 1.3 billion rows in the joint pass and 1.7 billion in the others.

These builds ran at the same time, each on two threads with AVX-512, at a load average of about 100:

| Prover | CPU s |
| --- | --- |
| Before | 96.2 |
| A digit pass merges the rows that the jobs on one column cannot tell apart | 75.0 |
| Sums of products in the digit's matrix are reduced once. Removed again, apart from a cheaper reduction of plain sums | 74.7 |
| A table of products for two weighted columns, and no indirection in the inner loops | 60.6 |
| The same with AVX2 | 72.5 |

The final build took 63.5 s at a load average of 185, and added 948 MiB. Merging the jobs of a class for each frequent code would spare about a quarter of the joint pass's rows, by count, and was not built.

## What remains

Verifying takes twice the 1.3 s that the prototype's fast paths suggested.
Owners of 15 and 50 million rows, whose batches are read again in each pass, are not measured.

The rates of `CostEstimator` are rough. That of rows is the passes' time divided by the prototype's count of rows read, and those of pieces follow the prototype's 30 lists of
20,000 codes. They have not been calibrated on adversarial statements.
