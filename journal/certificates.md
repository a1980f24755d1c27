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

## What remains

Proving is still 1.5 times the prototype's time, and verifying twice the 1.3 s that the prototype's fast paths suggested. In the run of 121 s, the row sum took 27 s with AVX2
against the prototype's 5 s, the date 21 s against 18 s, and the codes 18 s. The row sum is the next gap, and its cause is not separated into instruction set, load and circuit.
Owners of 15 and 50 million rows, whose batches are read again in each pass, are not measured.

The rates of `CostEstimator` are rough. That of rows is the passes' time divided by the prototype's count of rows read, and those of pieces follow the prototype's 30 lists of
20,000 codes. They have not been calibrated on adversarial statements.
