# Patients in the index and in row proofs

## The problem

A distinct count is not a sum over rows, so neither the cube nor the scan proof can give it. The design's prototype had distinct counts, four subqueries of the form
`COUNT(*) >= k`, and one fixed window. Published analyses also need distinct drugs and dates for each patient, sums, histograms and several windows.

## The scan

| Option | Result |
| --- | --- |
| A second scan type | Every message, cache and verifier would need both. Not built |
| A field of `RowScan`, with the key as its only measure | Chosen. The measure's `non_null_count` holds the patients, so the cell codec, the accumulator and the proof rule work unchanged. A marker in the measures keeps every other scan's bytes |

The cohort is an ordinary filter and grouping on a table with one integer for each subquery. So the patient table's formula comes from the scan proof's own code.

## The proof

[The specification](../docs/patient-proofs.md) differs from the prototype in these ways.

- **Limbs have 9 bits, not 10.** A column with keys up to 511 needs no key table, so each limb is an ordinary column and the lookup is unchanged. It costs at most two more slots.
- **Each patient scan has its own trees and arguments.** Statements with several `FILTER`s repeat the chunks that they share. Sharing them was not built.
- **A distinct count has a table and a second pass over the rows,** because its denominator includes the value.
- **Four parts share an argument.** One argument for all would let a proof of thousands of parts exhaust the verifier's memory before any equation is checked.

Two mistakes:

- "No row precedes the index date" first used the widest window of a scan, 73,048 days. A patient *without* an index date has offsets near −2^18, so an owner could drop any
  patient from a cohort by claiming that. A forgery test found it before it landed.
- Two unmatched retractions whose values add up to 0 hide each other in a sum. So the filters of sums also feed a count.

To show that the tests can fail, each check was removed in turn from prover and verifier. A forgery was then accepted without the chain (4 tests), the limbs' range, the membership link,
the row on the index date, the earlier rows, and the added count (2 tests).

The product of the groupings' value counts was first limited only when proving. Certifiers need to know beforehand whether an honest owner can prove a scan, so `validate_scans` now bounds it by the domains.

## Measurements

3,000,000 rows and about 100,000 patients, with the scans of `patient_benchmark` and CPU time on one core. Other work kept the machine's load above 190 on 32 cores, which made ordinary proofs 1.4 to 3 times as slow
as their estimate. The index is the mean over 1,221 statements with a code list and 196 without, at 6 owners. Proofs are the mean of 12 statements with a code list, and one without.

| Scan | Index, µs | Proving, ms | kB | Verifying, ms | Without a code list: index, µs | Proving, ms | kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Records | 16 | 83 | 52 | 16 | 32 | 1,339 | 492 |
| Patients | 73 | 141 | 77 | 18 | 3,401 | 2,166 | 594 |
| In A | 71 | 401 | 110 | 28 | 3,718 | 4,427 | 727 |
| Twice A, no B | 94 | 429 | 110 | 38 | 4,122 | 4,835 | 729 |
| Two dates of A | 180 | 400 | 175 | 46 | 3,578 | 7,750 | 928 |
| B within 90 days of A | 151 | 731 | 140 | 51 | 2,900 | 10,163 | 1,059 |

Patient numbers add 5.4 to 5.7 bytes a row, the map from keys included. Scans of records take the same time with and without them. Distinct dates and windows miss the index's target of 120 µs.

## What is left

- A witness is reserved for the worst case, in which each opened row has another patient. It has its own budget, since a proof holds it while it waits for a part's.
- The map from keys to numbers keeps the key of a deleted patient until the owner restarts.
- As for every scan, a retraction requires a new proof.

## Earlier proofs

A cohort's cells first carried over appended rows by their absolute differences. A review found that an owner could then prove 1,000 patients without an outcome, append that outcome
for each, and repeat its count with no difference at all. An append acts on such a cohort like a retraction. So each appended row now leaves one proved patient of each cell unproved,
unless the cohort can only grow. The cost is another proof for small cells at an owner that appends more than 25 rows during a slow one. That was not measured.

The records of those patients at first still counted as proved. One patient can have nearly all records of a cell, so any append now leaves all records of such a cohort unproved.
Doing so for every statement would have ended the carry-over of patient counts too, because the proof rule also applies to records. So it applies only if the result uses the scan's
record counts. Such a statement needs a proof that finishes while its checkpoint is fresh, or an owner that appends nothing meanwhile. How often that fails was not measured.
