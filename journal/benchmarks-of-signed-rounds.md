# Benchmarks of the query path with a signature for each owner

These figures are from one run of commit `d3b1d93`, on seeds that nothing was tuned on. They omit tables by owner, and include standing views, a proof cache and a signature check for each owner,
which no longer exist. Commit `ba2240c` differs from it in the leader's admission and in one timeout of the client. The targets are those of that time.
[Benchmarks](../docs/benchmarks.md) has the method and the current figures.

## Targets

| | Target | Measured |
| --- | --- | --- |
| Realistic statements answered; p50 | 99.9%; 300 ms | 100%; 259 to 273 ms |
| Their p99 | 1 s | **Missed in two of three runs:** 905, 1,011 and 1,115 ms |
| Mean bytes; verifier CPU | 1.3 MB; 40 ms | 1.19 MB. **Missed:** 71 to 74 ms |
| Generated standard, wide and heavy p99 | 0.6, 1 and 2 s | 0.57 s. **Missed:** 7.7 and 7.2 s |
| Registry and coordinators; their busiest machine | 80 cores; 60% | 40 to 42 cores; 36%. Simulated owners use another 102 to 110 cores, and up to 61% of a machine |
| Healthy owners excluded | 0.1% | 0.001% |
| A fault at peak load | No failure; 1.5 times the p99 | No failure; p99 of at most 1.22 s |
| 1,000 queries/s | p99 1.5 s | **Missed:** 40% are refused. These machines sustain about 600 |
| 2,000 queries/s: goodput; p99; refusals | 90% of capacity; twice normal; 250 ms | 83% of the best goodput (**missed**); 1.39 s; 216 ms at p50 and 465 ms at p99 (**missed**) |
| `--save` at peak load; `vfq verify` | 30 s, 100 MB; 10 s | **Missed:** 34 s, 159 MB. Verified in 6.7 s |
| 500 statements of one analyst | 60 s | **Missed:** 64 s |
| Log growth at peak load | 20 GB a day | 13.4 GB a day, over 29 minutes. **Missed** with [today's entries of rounds](../docs/runbook.md#archive-the-log), beyond about 300 a second |
| An owner's evaluation at 3 and 50 million rows; memory | 15 and 150 µs; 18 bytes a row | **Missed:** 37 and 339 µs. 14.3 and 14.7 bytes |
| Row proof of 25 codes on one core | 60 ms | **Missed:** 59 to 159 ms |
| An owner of 50 million rows: first load; at peak load | 3 minutes; 0.25 cores, 2 GB | 70 s. **Missed:** 3.6 cores, 2.4 GB |

| Miss | Lower bound (estimate) | Cause |
| --- | --- | --- |
| p99 | 0.68 to 0.75 s, the measured p99 before row proofs | 2 to 4% of answers need proofs, which add 0.4 s at the median |
| Verifier CPU | [48 ms](analyst-cpu.md) with the curve library | 4,000 signatures |
| Wide and heavy p99 | 0.7 and 2.4 s, measured before row proofs | 12 and 19% need proofs, often of an owner's whole table |
| Capacity | | Each simulated owner has a tenth of a core |
| `--save`; 500 statements | 13 and 52 s for their bytes at 100 Mbit/s | A proof lists every chunk that it opens |
| Evaluation and row proofs | See the journal on [the owner](owner-cpu.md) and [the prover](row-proofs.md) | |

## Peak load

4,000 owners of 1 to 5 million rows run on 48 machines of 8 cores. 32 coordinators have 4 cores each, 5 registry nodes have 6, and 18 load
generators have 8. There are 70 appends a second and a new attribute each minute, 1.5% of owners are down, and an auditor runs, as did that commit's background checks.

<!-- example: skip a benchmark on 103 machines -->
```sh
vfq cluster create --dir net --owners 4000 --rows 1000000..5000000 --coordinators 32 --owners-per-process 84 \
    --update-rate 70 --offline 0.015 --attribute-interval 60 --wan --seed 80227 \
    --diagnosis-codes diagnosis_codes.csv --drug-codes drug_codes.csv \
    --registry-hosts ... --coordinator-hosts ... --owner-hosts ...
vfq cluster up --dir net --host HOST                                 # on each server
vfq bench --dir net --workload workload.jsonl --warm-up 10 \
    --shards 18 --shard I --start-at UNIX_SECONDS --record I.rec     # on each generator
vfq bench --dir net --merge *.rec
```

Each run measures ten minutes. Every query was answered, and all ten sampled answers of each run matched a row scan.

| Workload seed | Queries | p50 | p95 | p99 | Worst p99 of 30 s | CPU | With row proofs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8301 | 179,935 | 262 ms | 526 ms | 1,115 ms | 1.4 s | 74 ms | 3.9% |
| 8302 | 180,043 | 259 ms | 483 ms | 905 ms | 13.1 s | 71 ms | 2.0% |
| 8303 | 180,232 | 273 ms | 513 ms | 1,011 ms | 5.1 s | 72 ms | 2.6% |

Rounds answered 97% of the statements, and the proof cache's hit rate was 0.7%. State sync added 0.14 MB and 7 ms of CPU for each query.

| Class | p50 | p99 | Bytes | With row proofs |
| --- | --- | --- | --- | --- |
| Age band | 254 ms | 1,231 ms | 0.97 MB | 5.3% |
| Burst | 273 ms | 680 ms | 1.16 MB | 3.4% |
| Cost | 260 ms | 482 ms | 1.08 MB | 0.1% |
| Dashboard | 261 ms | 571 ms | 1.13 MB | 1.8% |
| Denominator | 263 ms | 822 ms | 1.35 MB | 0.0% |
| Exploration | 258 ms | 1,244 ms | 1.05 MB | 6.4% |
| Numerator | 266 ms | 1,561 ms | 1.17 MB | 8.2% |
| Prescribing | 258 ms | 482 ms | 1.05 MB | 0.0% |
| Sweep | 265 ms | 1,223 ms | 1.25 MB | 4.8% |
| Top codes | 401 ms | 2,777 ms | 3.05 MB | 3.8% |
| Generated: standard | 258 ms | 574 ms | 1.49 MB | 1.0% |
| Generated: code set | 278 ms | 509 ms | 0.77 MB | 0.1% |
| Generated: wide | 321 ms | 7,730 ms | 1.37 MB | 12.1% |
| Generated: heavy | 1,124 ms | 7,209 ms | 10.43 MB | 18.8% |

The realistic classes are from seed 8301. The generated ones ran separately for 30 s, and all 8,915 were answered.

### Faults

Each figure is the p99 of 30 s at peak load, and no query failed. Pauses and partitions lasted 15 s.

| | Killed | Paused | Cut off |
| --- | --- | --- | --- |
| A coordinator | 889 ms | 1,034 ms | 1,057 ms |
| The registry's leader | 976 ms | 974 ms | 1,224 ms |
| A machine with 84 owners | 788 ms | 809 ms | 934 ms |

With 1% packet loss on every machine, the p50 was 414 ms and the p99 872 ms. During a `--save`, other analysts had a p99 of 797 ms.

### Other settings

These runs measure the same 40 s of statements, without a burst, and answered all of them. The last three use commit `ba2240c` and other rows.

| Setting | p50 | p99 | Bytes | CPU | With row proofs |
| --- | --- | --- | --- | --- | --- |
| Defaults | 261 ms | 808 ms | 1.20 MB | 69 ms | 1.4% |
| No proof cache | 262 ms | 830 ms | 1.21 MB | 71 ms | 1.4% |
| `--max-unproved-share 0.02` | 281 ms | 1,118 ms | 1.25 MB | 85 ms | 5.2% |
| `--max-unproved-share 0.01` | 368 ms | 31.2 s | 1.63 MB | 177 ms | 12.9% |
| `--specialty-clinics 0.05`, no auditor | 269 ms | 1,372 ms | 1.23 MB | 81 ms | 6.0% |
| The same with a share of 0.02 | 303 ms | 2,327 ms | 1.33 MB | 109 ms | 16.3% |
| 10,000 owners on the same machines | 450 ms | 1,846 ms | 3.02 MB | 173 ms | 0.8% |

No tighter share keeps the p99, so the default is 5%. With 10,000 owners, the registry and the coordinators used 64 cores. One owner in the
network with specialty clinics claimed 100,000 false rows. The first `vfq query` on that code excluded it in 2.1 s, and the next found it suspended.

### Overload

Commit `ba2240c`, whose admission was chosen after a run of this workload. Each rate lasts 10 s.

| Queries/s | Answered each second | p50 | p99 of the answered | p99 of refusals |
| --- | --- | --- | --- | --- |
| 450 | 450 | 268 ms | 828 ms | |
| 600 | 600 | 311 ms | 1,089 ms | |
| 800 | 659 | 365 ms | 1,247 ms | 354 ms |
| 1,000 | 605 | 397 ms | 5,573 ms | 438 ms |
| 2,000 | 546 | 465 ms | 1,385 ms | 465 ms |

The p99 was normal 2 s after a burst of 3,000 queries/s for 3 s. While one analyst sent 1,000 queries/s beside the peak load, the others
had no refusal and a p99 of 963 ms.

### Owners that must prove many statements

In these runs, nothing refused a query because an owner's prover was busy. A burst of statements on codes in which one owner specializes queued at
that owner, and the slowest query of the three runs took 23 s.

One real owner of 50 million rows, 17 times the mean, joined the peak load with 4 cores (commit `ba2240c`). It used 3.6 of them, and the run
was stopped because queries were still waiting 78 s after the last was sent. The likely cause is that the proof rule names it for many statements.

### Real TCP

One analyst with 8 cores had a real round trip of 40 ms and a limit of 100 Mbit/s, beside the peak load. With segments of 1,460 bytes, BBR and
5 s between queries, 20 realistic statements had a median of 372 ms and a maximum of 1,255 ms. The 500 statements and the `--save` of 27 codes
above used that link with large segments, the latter with the client of commit `485dd07`.

### Other shapes

[These statements](../experiments/unusual-shapes) ran 50 times each, once a second, beside the peak load. One was refused for coverage.

| Shape | p50 | Maximum |
| --- | --- | --- |
| One owner, 25 codes | 402 ms | 623 ms |
| One owner, no code filter | **1,709 ms** | **3,484 ms** |
| Ten owners, 25 codes | 562 ms | 749 ms |
| An announced attribute with 53 values at one owner | 311 ms | 390 ms |
| `OR` across columns; either kind of code; both kinds | 247 to 254 ms | 538 ms |
| 3,000 literals | 304 ms | 532 ms |
| A group for each day | 475 ms | 838 ms |
| One statement repeated, which needed row proofs | 373 ms | 603 ms |
