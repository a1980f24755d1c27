# Old against new, on one machine

A comparison at 1,000 owners on generated statements once hid a collapse of the main job. So these runs have 4,000 owners and the realistic
workload. The machine is a VM with 32 AMD EPYC cores, AVX2 and 128 GiB that ran nothing else; its host had other tenants. All builds are release builds.

```sh
vfq cluster up --dir net --owners 4000 --rows 200000..600000 --coordinators 4 --update-rate 20 --offline 0.015 --wan $codes
```

Times are in ms, from the scheduled send time. A query without an answer is a miss. *CPU* is the analyst's time to verify an answer.

## The baseline, `d04b6dd` and `59dbe569`

The three commits ran in turn, three times, each on a new cluster with that round's `--seed`. Only `59dbe569` has certifiers and retractions.
All got the same file of the baseline's `standard` class, which its standing views serve: 80 queries/s, 5 s of warm-up and 15 s measured.
The two later commits then got 40 s of the realistic workload at `--rate 80`, of which the first 5 s are not measured. The baseline did not get that workload.
Two answers of each baseline run, and one of each class in the other runs, were compared with a row scan. All matched.

| `standard`; seeds 9401, 9402, 9403 | Answered | p50 | p99 | kB | CPU |
| --- | --- | --- | --- | --- | --- |
| `38a4ce7` | All 3,608 | 260, 259, 274 | 487, 435, 506 | 1,679, 1,665, 1,667 | 11.3, 11.1, 11.8 |
| `d04b6dd` | All | 240, 233, 235 | 520, 423, 457 | 1,409, 1,395, 1,407 | 18.6, 16.8, 16.5 |
| `59dbe569` | All | 216, 230, 240 | 444, 489, **1,101** | 91, 92, 92 | 6.6, 6.7, 6.7 |

| Realistic | Commit | Answered | p50 | p99 | kB | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 9401 | `d04b6dd` | 1,391 of 2,626 | 66,902 | Missed | 1,612 | 158 |
| | `59dbe569` | 2,626 | 270 | 775 | 216 | 13 |
| Seed 9402 | `d04b6dd` | 2,597 of 2,600 | 2,275 | 8,023 | 1,029 | 92 |
| | `59dbe569` | 2,598 | 279 | 959 | 232 | 15 |
| Seed 9403 | `d04b6dd` | 2,609 of 2,615 | 815 | 3,414 | 852 | 88 |
| | `59dbe569` | 2,606 | 260 | 934 | 196 | 12 |

The 11 misses of `59dbe569` were refusals for coverage, as were 8 of the 9 that `d04b6dd` had on the last two seeds. So seed 9403 answered 99.66%, below the
target of 99.9%. On standard statements the new query path is no faster at p99; it saves bytes and CPU.

## Writeback

An earlier check of this query path had stalled once for 10 s, and refused 357 queries as overload. So the three runs of `59dbe569` sampled `/proc/pressure`,
`/proc/meminfo`, the disk's counters, and ten `fdatasync` calls a second on 512 appended bytes. The stall did not recur, but smaller ones did.

Dirty pages grew by 90 to 140 MB/s while queries ran. At about 6 GB the kernel wrote them back:

| Window of 3 s | Disk, MB/s | Slowest `fdatasync` | I/O pressure | p50 of queries |
| --- | --- | --- | --- | --- |
| No writeback | 3 to 7 | 4 to 15 | 0 to 1% | 202 to 409 |
| Seed 9401, realistic | 486 | 42 | 5% | 326 |
| Seed 9402, realistic | 882 | 63 | 7% | 519 |
| Seed 9403, standard | 2,108 | 226 | 21% | 491 |

The last row lies in the run with a p99 of 1,101 ms. Steal time stayed at or below 0.1 cores, and memory pressure at 0. On a disk of 600 MB/s, 6 GB would
take 10 s, so writeback is a plausible cause of the stall, but not a proven one. The dirty pages were not attributed to processes; the certifiers' feed is the suspect.

## One real owner of 50 million rows

**The target is missed: queries wait far longer than 10 s.** Commit `040f0084` ran that cluster on 28 cores, with `--period 3600` so that no certificate was due.
A standalone owner on the other 4 cores, with `MIMALLOC_ALLOW_THP=0`, loaded the export of a simulated owner of 50 million rows. That is 3% of all rows.
The load took 46 s, and the owner peaked at 1,146 MB in it. The same 40 s of the realistic workload (seed 9411, `--rate 80`) ran before it enrolled and after.

| | Answered | Refused for its backlog | Waited over 10 s | 2,130 statements without proofs: p50; p99 | 142 that needed more proofs with it: p50; p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 2,962 of 2,964 | | 0 | 1,044; 3,201 | 1,190; 2,870 |
| With the owner | 2,321 | 628 | 432, up to the timeout of 120 s | 420; 1,104 | 100,590; 119,722 |

The sampled answers with the owner matched a row scan; the control had no such comparison, and `min_coverage` 0.92. Seeds 9412 and 9413 also took about 140 s each
instead of 55, but the benchmark then reached its own timeout, so they have no table and no control. In the three runs the owner used 2.8, 2.8 and 3.3 cores, and peaked at 2,634 MB.

Statements that need no proof kept being answered in about a second. The control is too poor to show that they are unaffected: it ran right after the start,
and the VM's cores waited 842 s for the host during the benchmark. Nothing was profiled.

**The client's queue had no bound.** [A declined query waited](overload-of-rounds.md) if its session had another query at that owner, and the session's later
queries waited behind it. While a session sent more than the owner could prove, that queue grew until the timeout. A test with a mock owner reproduces the wait.
Now a query is refused 8 s after a backlog first delays it. **The runs above were not repeated.** A query that is admitted just in time can still take about
18 s in all, so the target of 10 s holds only for refusals.

| Option | Why not |
| --- | --- |
| Bound every wait in the session's queue | It would refuse a long batch on an idle network, where no owner reports a backlog |
| Count from the query's start | A query that a fault has delayed would fail at its first backlog |
| A bound of 2 s, so that answers also take about 10 s | It would refuse queries during a brief backlog of a small owner. The fault tests allow no refusal, and were not run with it |

## A re-export with 1% changes

`experiments/load-benchmark/measure.py` ran in turn with and without huge pages, on commit `040f0084` and DuckDB 2.0.1. These are seconds for 5 million rows, until the checkpoint.

| | 4 cores | 32 cores |
| --- | --- | --- |
| DuckDB's `MERGE` | 3.17, 3.35, 3.06 | 0.80, 0.81, 0.82 |
| With a key | 2.24, 2.21, 2.30 | 1.40, 1.44, 1.45 |
| With a key, `MIMALLOC_ALLOW_THP=0` | 2.57, 2.29, 2.26 | 1.48, 1.62, 1.46 |
| Without a key, `MIMALLOC_ALLOW_THP=0` | 2.11, 2.17, 2.07 | 1.17, 1.44, 1.31 |

The default takes 0.7 times DuckDB's time on 4 cores, and **1.8 times on 32, which misses the target of 1.5.** DuckDB uses 19 s of CPU there, and vfq 11 s.

Memory was measured with `59dbe569` on 24 cores of a heavily loaded machine, where a re-export took about a minute. Keyed `replace` loads of 50 million rows changed the same 1%
back and forth, until the retraction quota refused the sixth. Each figure is the sum of the owner's and the command's peak, in MB.

| | First load | Re-export 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 1,339 | 1,598 | 1,977 | 2,089 | 2,094 | 2,064 |
| `MIMALLOC_ALLOW_THP=0` | 1,152 | 1,411 | 1,634 | 1,684 | 1,773 | 1,829 |
| The same, another run | 1,186 | 1,454 | 1,670 | 1,771 | 1,808 | 1,774 |
| Also `MIMALLOC_PURGE_DELAY=100` | 1,051 | 1,227 | 1,447 | 1,493 | 1,548 | 1,581 |

**The default misses the target of 2 GB from the third re-export.** Without huge pages all five stay under it, for up to 15% more time. Faster loads have
[peaked higher](load-modes.md#memory-in-successive-re-exports). The default stays, because what huge pages gain in an owner's row proofs is unmeasured.

## The final check

[The benchmarks](../docs/benchmarks.md#one-machine) have its table. The p99 fell by 18 to 26% on all three seeds, and the p50 on two. That machine sustained about 75 queries a second at a p99 of 1 s.
The 130 of [the roofline](one-machine-roofline.md) were its goodput, without certifiers or patients and at a p99 above 1.7 s.
