# The latency of answers that need row proofs

About 2% of answers need row proofs, so they decide the p99. At full scale their proofs added about 1 s, although the microbenchmark
proved 25 codes in 0.1 s. One burst raised the p99 to 25 s.

The example `proof_demand` applies the rule to a sample of owners, and replays the resulting requests against real owners over the
simulated WAN. Unless stated, figures are single runs on a shared 32-core VM, with row seed 70113 and workload seed 9104.

## Causes

- **The rule names specialists.** The median required proof had 70 kB, where a typical owner's has 30 kB. The mean opened 720,000 rows.
  Reading, decoding and filtering segments is a small part of the profile.
- **In the burst, about 20 statements a second each needed a proof**, most of them from a single owner. One owner has 412,000 rows in
  the burst's category. 2,057 of its 2,108 statements differ, so equal requests were rare.
- **The fair queue was unfair.** Ties went to the lowest member id, and virtual time stood still while new analysts arrived.
  Neighboring statements took 2 s and 35 s.
- **Each part of 32 KiB took a round trip.**

## Changes

| Change | Gain |
| --- | --- |
| Each proof gets its own threads: the cores divided by the running proofs | Not measured apart from [the parallel prover](row-proofs.md) |
| Parts of 128 KiB | Two round trips for the median proof, by calculation. A part can now delay a round by 52 ms at 20 Mbit/s |
| Analysts within their share are served in order of arrival | No throughput. Shortest-first was rejected: coordinators time the oldest tasks |
| One pass finds candidate owners before the bisection | Not measured. Answers with a dozen proofs had taken up to 2.9 s of the analyst's CPU |
| Bounds on dates | The next table |

| Mean of a proof, without and with date bounds | Opened chunks | CPU | Median size |
| --- | --- | --- | --- |
| 49 proofs of the 6 owners in most demand | 2,830, 2,155 | 648, 523 ms | 70, 62 kB |
| 30 proofs of the burst | 1,989, 1,224 | 455, 415 ms | 104, 75 kB |

Equal runs differed by up to 12% in CPU. The guess was a gain of 2 to 3 times. But a stripe at the edge of a category has all dates,
and the key table lists a date once for each distinct range. Ranges are therefore aligned, so that at most four contain a date.

All changes together with the parallel prover and its integer leaves, on 8 cores at a load average of 20 to 30. Times include the owner's
round trip, but neither the analyst's nor verification.

| | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Those 49 proofs one at a time, before | 516 ms | 2.9 s | 7.2 s |
| After | 192 ms | 486 ms | 2.4 s |
| 300 proofs of the burst in 15 s, before date bounds and the prover's last changes | 5.7 s | 11.4 s | 16.8 s |
| After | 1.6 s | 2.9 s | 4.6 s |
| After, at a load average of 50 | 5.1 s | 12.1 s | 16.6 s |

The burst is a reconstruction: its statements that group by age, sent to that owner. At 411 ms each they need 8.2 cores, so it still misses 1 s.

## One proof for several analysts

Most of a proof's cost does not depend on the scan. `experiments/shared-proofs` gives up to 16 waiting requests one proof. That cut the
burst's CPU from about 690 to 300 ms a request. But each reply holds all cells and grew from 101 to 150 kB, which exceeds the uplink
at 20 a second. It also shows analysts each other's statements, which alone rules it out.

## The size of a saved answer

The guess was that appended segments made a proof 40 kB. Ten appends add about 15 chunks, or 0.6 kB; that list had frequent codes. Medians over
61 lists, each a count averaged over 8 owners, in kB:

| Stripes | Diagnoses | Drugs | All | Of that, trees | Arguments |
| --- | --- | --- | --- | --- | --- |
| As before | 27.9 | 30.7 | 30.5 | 19.6 | 10.6 |
| Half as long | 23.1 | 43.4 | 38.1 | 28.0 | 10.4 |
| **As before, with date bounds** | 28.4 | 31.2 | 30.9 | 20.2 | 10.7 |

So a median list takes about 125 MB at 4,000 owners, against a target of 100. A diagnosis opens a whole stripe, and a drug needs a Merkle path in
each. At least 32 of an item's 40 bytes are a hash or a point, so no encoding reaches the target. It would take larger chunks, or a second copy sorted by drug.

## Tighter rules

Estimated share of statements that need a proof, and proofs for each statement:

| | 5% | 2% | 1% |
| --- | --- | --- | --- |
| Workload seed 9101 | 1.5%, 0.04 | 4.1%, 0.19 | 7.6%, 1.4 |
| Seed 9104 | 1.4%, 0.04 | 4.0%, 0.20 | 8.6%, 3.0 |
| The first 9,000 statements of 9101, `--specialty-clinics 0.05` | 7.1%, 0.16 | 15.9%, 0.44 | 27.7%, 1.4 |

The full cluster measured 1.9% and 0.09 for the first cell. The sample of 180 to 300 owners misses those that dominate extreme ages, and so most of the burst.

## Memory at 50 million rows

Segments are now sealed one at a time, since a seal uses every core. A simulated owner on 4 cores peaked at 1.35 GB while it committed its history.
A real owner's first load, which also reads a file, had taken 2.6 GB. The simulated one held 0.95 GB when idle, 1.18 GB during a proof of all rows, and
1.87 GB with four more proofs beside it. Only the 16 proving slots bound that figure.
