# Benchmarks of release 0.1.0

These figures describe commit `e9e9ff6` and its predecessors. [Benchmarks](../docs/benchmarks.md) has the current ones.

At peak load over a simulated wide-area network, a standard query is verified in **275 ms at the median and 582 ms at
p99**. The p99 of all classes together is 1.9 s.

Every machine is an AMD EPYC VM on a shared host, where one binary's CPU time varies by up to a factor of two. Traffic
between machines passes through tunnels that use their cores. A figure is from one run unless a range is given. The
peak-load, scaling and one-machine runs use seeds that nothing was tuned on.

## Targets

The baseline is commit `38a4ce7`. A figure marked † is from `47bc069`, shortly before it, on the same kind of
cluster. There, 16% of the queries at peak load failed.

| | Target | Measured | Baseline | Source |
| --- | --- | --- | --- | --- |
| Standard, WAN | p50 300 ms, p99 750 ms | 275 ms, 582 ms | 1.8 s, timeout † | [Peak load](#peak-load) |
| Standard, LAN | p99 100 ms | **Missed:** 432 ms | | [Faults](#faults-at-peak-load) |
| Code set, WAN | p99 1 s, 2.5 MB | 543 ms, 1.69 MB | Timeout, 21.5 MB † | Peak load |
| Wide, WAN | p50 500 ms, p95 3 s | **Missed:** 538 ms, 13.0 s | 5.5 s, timeout † | Peak load |
| Heavy, WAN | p99 5 s | 2.5 s | Timeout † | Peak load |
| First answer from a new view | 20 s | p50 13.5 s, p99 16.7 s. **Missed** by 1 of 829: 21.1 s | Timeout at peak † | Peak load |
| Standard proofs, no cache | 2 MB; cohorts 2.5 MB | 1.80 MB; cohorts 1.94 MB, with a p99 of 2.38 | 1.86; 2.07 MB † | Peak load |
| The same query 15 s later | 0.6 MB | 0.42 MB | No cache | [Proof cache](#proof-cache) |
| Verification, standard | 5 ms; cohorts 7 ms | **Missed:** 7.8; 9.4 ms | 15.8; 20.3 ms † | Peak load |
| An owner's proof, standard | 4 µs | 3.8 µs at 1M rows. **Missed** at 3M: 4.3 µs | 5.2; 5.1 µs | `tree_benchmark` |
| Healthy owners excluded | 0.1% | 0.003% | | Peak load |
| Root update to checkpoint | p99 250 ms | 115 to 118 ms | 117 to 120 ms | Registry |
| Registry capacity | 20,000 writes/s | **Missed** on separate machines: 15,700 to 19,600. On one: 27,700 to 29,000 | 18,600 to 21,200; 28,000 to 30,500 | Registry |
| Write gap, leader killed | 1 s | 165 to 311 ms | 172 to 506 ms | Registry |
| Coordinator or leader killed at peak | No failed query, twice the p99 | None failed; p99 571 and 569 ms | | Faults |
| Twice the sustained rate | Quick refusals; the rest is served | At 900 queries/s, 27% are refused within 441 ms (p99), and all others are answered | | [Load](#latency-against-load) |
| More coordinators | 1,000 queries/s | 1,200 of the standard class. The full mix was not run with more | | [Scaling](#scaling) |
| 10,000 owners | Linear cost | 2.5 times the bytes and verification of 4,000 | | Scaling |
| An owner of 50M rows | Load 2 min, restart 10 s | 61 s; 0.6 s, and up to 7.4 s under load | | Owners |
| That owner at peak | 0.25 core, 1 GB | **Missed:** 0.27 core. 0.48 GB | | Owners |

| Miss | Limit (estimate) | Cause, and what was tried |
| --- | --- | --- |
| LAN p99 | About 35 ms: a 20 ms batch interval, transfer and verification | A query waits for the slowest of 68 busy machines. The standard class alone has a p50 of 81 ms and a p99 of 258. Shorter batches did not help. [Journal](tail-latency.md) |
| Wide | 440 ms for the median answer of 4.5 MB | 6.5% have no standing view and wait for one. Each further 1% would cost an owner about 4 MB, and the catalog fills its 50 MB. [Journal](catalog.md) |
| First answer at peak | About 11 s: owners spread their roots over 10 s | 100 simulated owners share 4 cores. [Journal](peak-load.md) |
| Verification | 0.8 ms for the hashes | A new record format gained a factor of 1.9. Parsing and cold caches remain. [Journal](verification-speed.md) |
| An owner's proof | 2 to 3 µs for 20 dependent cache misses | Prefetching and a faster loop gained nothing. [Journal](verification-speed.md) |
| Registry capacity | 22,000 to 29,000 writes/s for the leader's network | Roots grew by 160 bytes to shorten proofs. Peak load needs about 500 writes/s. [Journal](registry-scale.md) |
| A large owner's CPU | 0.05 core for its proofs | It scans its rows for new views every 10 s. [Journal](aggregation.md) |

## Method

`vfq bench` sends open-loop Poisson traffic from 800 sessions. Each session verifies every answer in full, and shares no
work and no cache with another. Latency runs from the scheduled send time, and a query without an answer counts as the
120 s timeout. *Verify* is the thread CPU time for an answer's proofs. State sync and the proof cache are reported apart
from it. A sample of answers is compared with a scan of the rows, and one difference voids the run.

Simulated owners run the real owner code, each with its own key, store and connections. They regenerate their seeded
history instead of storing it, but aggregate and commit every row.

The simulated WAN adds a 40 ms round trip to each of the two hops, and limits an analyst to 100 Mbit/s and an owner's
uplink to 20 Mbit/s. It omits TCP's slow start, packet headers and queue drops, so a real path is slower.

| Class | Share | Statements |
| --- | --- | --- |
| `standard` | 80% | Counts, sums, trends, cohorts and histograms on at most one code or category |
| `code_set` | 12% | Counts, sums, trends and cohorts on one of 100 lists of 10 to 600 codes |
| `wide` | 7% | Any 2 to 4 of the nine attributes in filters and groups, with up to 250 groups |
| `heavy` | 1% | Tables of up to 2,000 groups, and most-frequent-category tables |
| `ad_hoc` | One every 30 s | Exact days, or 5 to 6 attributes |

| `vfq bench` option | Effect |
| --- | --- |
| `--rate`, `--seconds`, `--warm-up`, `--classes`, `--seed` | The generated workload. `--rate 300,900,300` runs each rate for `--seconds`. `--print-workload` prints it |
| `--run INDEX` | Other statements on the same code sets, so that a later run needs no warm-up |
| `--workload FILE` | JSON Lines with `at_ms`, `analyst`, `sql`, and optionally `min_coverage` and `class` |
| `--interval SECONDS` | The step of the report's timeline (60) |
| `--no-proof-cache`, `--no-concurrency-limit` | Turn off the proof caches, or the limit on a generator's queries |
| `--find-max-rate` | Doubles and then bisects the rate. A rate is sustained if every query is answered and the standard p99 is within `--max-p99-ms` (750) |
| `--checks N` | Answers of each class to compare with a row scan (2) |
| `--shards`, `--shard`, `--start-at`, `--record`, `--merge` | Generators on separate machines, and the report over their records |

## Peak load

Commit `a00b5ca`. 4,000 owners of 1 to 5 million rows run on 40 machines of 4 cores. 28 coordinators, 5 registry nodes and
32 load generators each have 2 cores. There are 70 appends a second and a new attribute each minute, 1.5% of owners are
down, and an auditor runs.

<!-- example: skip a benchmark on 105 machines -->
```sh
vfq cluster create --dir net --owners 4000 --rows 1000000..5000000 --coordinators 28 --owners-per-process 100 \
    --update-rate 70 --offline 0.015 --attribute-interval 60 --wan --seed 62001 \
    --registry-hosts ... --coordinator-hosts ... --owner-hosts ...
vfq cluster up --dir net --host HOST                                 # on each server
vfq bench --dir net --seed 62001 --rate 300 --warm-up 300 --seconds 600 \
    --shards 32 --shard I --start-at UNIX_SECONDS --record I.rec     # on each generator
vfq bench --dir net --merge *.rec
```

In ten minutes at 300 queries/s over the WAN, all 180,136 queries were answered and verified. Eight of the answers were
compared with a row scan, and matched.

| Class | Queries | Waited for a view | p50 | p95 | p99 | Proofs | Verify |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Standard | 143,951 | 0 | 275 ms | 440 ms | 582 ms | 1.73 MB | 7.8 ms |
| Code set | 21,895 | 1 | 277 ms | 431 ms | 543 ms | 1.69 MB | 7.6 ms |
| Wide | 12,445 | 809 | 538 ms | 13.0 s | 14.6 s | 7.20 MB | 65 ms |
| Heavy | 1,825 | 0 | 1.5 s | 2.1 s | 2.5 s | 13.6 MB | 175 ms |
| Ad hoc | 20 | 19 | 13.3 s | 15.2 s | 15.3 s | 9.45 MB | 118 ms |
| **All** | 180,136 | 829 | 279 ms | 586 ms | 1.9 s | 2.22 MB | 13.5 ms |

The standard p99 of single minutes ranged from 555 to 720 ms. The links alone need 218 ms for a standard answer of the mean
size. State sync added 0.27 MB and 23 ms of background CPU for each query, mostly for the roots that publish new views.
With their tunnels, the owners' machines used 108 cores, the coordinators' 31, the generators' 32 and the registry's 1.

### Latency against load

This run followed on the same cluster. Its first two minutes had the first two [faults](#faults-at-peak-load) below.

<!-- example: skip a benchmark on 105 machines -->
```sh
vfq bench --dir net --seed 62001 --run 1 --warm-up 5 --seconds 20 \
    --rate 300,300,300,300,300,300,400,500,600,300,900,900,300 --shards 32 ...
```

![The latency of answered queries against load](plots/latency.svg)

The standard p99 meets its target up to 400 queries/s. Refusals begin near 600. In 40 s at 900, the cluster answered 656
queries a second, with a standard p99 of 1.7 s, and first answers from new views took up to 27 s. It refused the other 27%
as overload, in 102 ms at the median and 441 ms at p99. No query failed otherwise, and after 5 s at
300 the standard p99 was normal.

### Faults at peak load

Each fault has one minute at 300 queries/s. Cells give the standard class's p50 and p99 in ms, and the queries of any class
that got no answer.

| Fault | WAN | Without an answer | LAN | Without an answer |
| --- | --- | --- | --- | --- |
| None (WAN: 10 minutes; LAN: 40 s) | 275 / 582 | 0 | 121 / 432 | 0 |
| None (3 minutes) | | | 133 / 313 ‡ | 0 |
| A coordinator is killed for 30 s | 280 / 571 | 0 | 125 / 289 ‡ | 0 |
| The registry's leader is killed for 30 s | 278 / 569 | 0 | 138 / 310 ‡ | 0 |
| Coordinators lose 1% of their packets for 40 s | 353 / 669 ‡ | 0 | 190 / 386 ‡ | 0 |
| One more session sends 100 queries/s for 40 s | 289 / 583 ‡ | 0 | 159 / 400 ‡ | 0 |
| One more session needs 40 new views at once, twice its quota | 289 / 602 ‡ | 1 | 132 / 300 ‡ | 5 |
| A machine's 100 owners are killed, and restart after 20 s | 295 / 749 ‡ | 0 | 110 / 302 ‡ | 0 |

Figures marked ‡ are from commit `7764801` with seed 61001, on the same layout and without admission control. Its LAN run
lasted ten minutes. The 40 s began about 20 s after the switch to the LAN made every owner reconnect.

The table leaves out the flooding session's own queries. Over the WAN, its client refused 89% of the 100 a second, and its
40 views were all answered, in 30 to 114 s. During the last two faults, other analysts' first answers from new views took
25 to 46 s at the median.

### Proof cache

A session's proof cache is the only cache. Generated statements rarely repeat, so at peak load it held 0.2% of standard
proofs whole, saved 4% of their bytes, and cost 1.8 ms a query. In a minute without it, at commit `7764801`, standard
queries took 1.80 MB, with a p50 of 281 ms and a p99 of 552 ms.

Related queries gain more. These are from [`experiments/delta-proofs`](../experiments) on one machine of 8 cores, with
4,000 owners of 1 million rows and 70 appends a second:

| After an answer of 1.7 MB | Received | Proofs cached whole |
| --- | --- | --- |
| The same query, 15 s later | 0.42 MB | 76% |
| A narrower window, 5 s later | 0.25 MB | 69% |
| The next year, each second | 0.18 MB | 75% |
| The next code, each second | 1.20 MB | 0% |

## Scaling

Commit `8e6a35f` on the same machines and WAN, with 62 load generators. One had broken network links and is left out, so
rates are 1 to 2% below those stated. Owners have 1 million rows and the basic catalog. These runs made no row scan.
They predate admission control, which changes the refused shares.

<!-- example: skip a benchmark on up to 163 machines -->
```sh
vfq cluster create --dir net --owners N --coordinators C --rows 1000000..1000000 --catalog basic --no-audit \
    --update-rate 70 --offline 0.015 --wan --seed 61003 ...     # the update rate is for 4,000 owners, and scales with N
vfq bench --dir net --seed 61003 --classes standard --no-proof-cache --warm-up 3 --seconds 10 --rate 500,700,850 ...
```

| Coordinators, for 4,000 owners | Highest tried rate within a p99 of 750 ms | Its p99 | At a higher rate |
| --- | --- | --- | --- |
| 7 | Below 150 queries/s | | 150: 2% refused. 300: 22%. 700: 87% |
| 14 | 300 | 519 ms | 500: p99 924 ms. 700: 34% refused. 850: 59% |
| 28 | 850 | 739 ms | 1,000: 4% refused |
| 56 | 1,200 | 681 ms | Not tried |

At 100 queries/s for 20 s, with 28 coordinators:

| Owners | p50 | p99 | Proofs | Verify | Sync for each query | Cores of owners | Cores of coordinators |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 142 ms | 192 ms | 0.43 MB | 2.4 ms | 0.09 MB | 6.6 | 3.8 |
| 4,000 | 247 ms | 438 ms | 1.74 MB | 8.1 ms | | 18.4 | 7.0 |
| 10,000 | 504 ms | 1,305 ms | 4.34 MB | 20.5 ms | 0.86 MB | 31.0 | 9.7 |

Proofs grow slowly with an owner's rows. These are bytes for each owner, from `vfq bench --seed 2 --run 1 --rate 150
--seconds 40 --no-proof-cache` on ten owners. The last column projects them to 4,000 owners of 15 million rows.

| Class | 3M rows | 15M rows | 50M rows | An answer over 60 billion rows |
| --- | --- | --- | --- | --- |
| Standard | 454 | 478 | 494 | 1.9 MB |
| Code set | 464 | 583 | 515 | 2.3 MB |
| Wide | 2,756 | 3,614 | 4,580 | 14 MB |
| Heavy | 3,614 | 4,151 | 4,573 | 17 MB |

## One machine

Every process shares 32 cores: 4,000 owners of 1 million rows, 2 coordinators, 5 registry nodes, the auditor and 800
sessions. The baseline and commit `25669e1` ran alternately, three times each, without a row scan. Each cell is the median
and the range.

<!-- example: skip a benchmark that needs 100 GB of memory -->
```sh
vfq cluster up --dir net --owners 4000 --rows 1000000..1000000 --update-rate 70 --offline 0.015 --seed 61002
vfq bench --dir net --seed 61002 --classes standard --rate 100 --warm-up 3 --seconds 15 --checks 0 --no-proof-cache
```

| Standard class | Baseline | Now |
| --- | --- | --- |
| Verify, at 100 queries/s | 11.5 ms (10.9 to 11.9) | 7.2 ms (7.2 to 7.3) |
| Proofs | 1.79 MB | 1.74 MB |
| State sync for each query | 0.27 MB, 24 ms | 0.36 MB, 18 ms |
| p99 at 100 queries/s | 138 ms (138 to 148) | 119 ms (111 to 121) |
| p99 at 300 queries/s | 232 ms (192 to 323) | 279 ms (247 to 339) |
| 500 queries/s | Not run | Not sustained: p99 1.1 and 1.2 s, and 6% refused in one run |
| `cluster up` | 509 s (487 to 529) | 264 s (237 to 276) |
| Memory after `up`; at the end | 65; 81 GiB | 71; 98 GiB |
| Disk | 1.2 GiB | 36 GiB, with snapshots |

### Soak

Commit `7764801` ran the full mix for an hour on one machine of 8 cores: 500 owners of 1 million rows, 100 sessions and 100
queries/s. All 330,311 queries after the warm-up were verified, and ten matched a row scan.

| Resident MiB at minute | 16 | 31 | 46 | 60 |
| --- | --- | --- | --- | --- |
| Owners | 13,638 | 13,559 | 13,542 | 13,930 |
| Five registry nodes | 355 | 345 | 413 | 355 |
| Two coordinators | 204 | 240 | 276 | 244 |
| Sessions and load generator, in a shorter run of `8e6a35f` | 2,781 | 2,735 | 2,747 | |

## Peers

[`experiments/grovedb`](../experiments) proves standard statements on the same cells of one owner of 3 million rows, with
vfq and with `grovedb-merk` 6.1, and requires equal totals. GroveDB uses the smaller of a range proof and an aggregate sum
proof, and needs no path to an owner's root. Figures are scaled to 4,000 owners. Times are the mean of two runs of
`cargo run --release 9001` on a busy machine of 8 cores, with warm caches.

| Statement | vfq | GroveDB | vfq verify | GroveDB verify |
| --- | --- | --- | --- | --- |
| Count | 1.68 MB | 5.64 MB | 5.5 ms | 132 ms |
| Sum | 2.23 MB | 5.47 MB | 7.7 ms | 170 ms |
| Trend | 1.69 MB | 4.52 MB | 7.3 ms | 109 ms |
| Cohort | 2.01 MB | 7.84 MB | 9.3 ms | 358 ms |
| Histogram | 1.53 MB | 4.98 MB | 9.5 ms | 259 ms |
| **Mean** | **1.82 MB** | **5.65 MB** | **7.8 ms** | **201 ms** |

Without any verification, DuckDB takes 21 to 28 ms of one core for a standard statement on one such owner (three runs of
[`experiments/duckdb`](../experiments) on a busy machine of 32 cores). A vfq owner proves it in about 4 µs.

## Other paths

At 4,000 owners on one machine of 8 cores, `vfq query` takes 0.33 to 0.66 s without a session file and 0.23 to 0.59 s with
one, and `vfq verify` takes 0.12 to 0.14 s.

### An owner

One owner with synthetic rows and the `full` catalog, on 4 cores of a shared 32-core AMD EPYC machine, built without link-time
optimization. The CSV file (3.4 GB for 50 million rows) is in the page cache. Each figure is from one run, without query load.

| Operation | 50,000 rows | 50 million rows | Peak memory at 50 million |
| --- | --- | --- | --- |
| An append of 500 rows | 0.12 s of CPU | 0.26 s of CPU | 0.77 GB in a burst of 20, which is slowed to 93 s |
| `vfq owner audit` | 0.5 s | 44 s | 1.5 GB |

50 million rows take 928 MB on disk, 400 MB of it for their fingerprints, and their snapshot 162 MB. A start reads the whole
`rows` file, so with a cold page cache it also takes as long as the disk needs for that.

The resource limits were measured with 3 million rows on an AMD EPYC VM with 4 cores:

| Setting | Load | Result |
| --- | --- | --- |
| `cpu_cores` 0, 2 and 1 | `vfq owner audit` | 3.28, 1.89 and 0.98 cores |
| `disk_bytes` 80 MB | `vfq owner ingest` of 3 million more rows, then of 500 | The first is refused at 60.4 MB, and the second is published. The audit passes |
| `upload_bytes_per_second` unset and 10,000 | `vfq bench --classes standard --rate 100` | 47.3 and 8.9 kB/s on the owner's sockets |

### The registry

Each of five nodes had a 4-core AMD EPYC VM, and 4,000 owners sent root updates from a sixth. Ranges cover three runs. The
VMs shared their hosts, and capacity varied by a factor of two between runs of one build.

```sh
cargo build --release -p vfq -p vfq-registry --bins --examples
PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
registry_benchmark --hosts r0,r1,r2,r3,r4 node --dir data 0             # on r0, and likewise on the others
registry_benchmark --hosts r0,r1,r2,r3,r4 load --seconds 20 70 5000 24000
```

| Offered, a second | Completed, a second | Write to receipt, p50 | p99 |
| --- | --- | --- | --- |
| 70 | all | 66 to 72 ms | 115 to 118 ms |
| 5,000 | all | 103 to 122 ms | 198 to 238 ms |
| 24,000, for 10 s | 15,700 to 19,600 | overloaded | |

On one 32-core AMD EPYC machine, with each node pinned to 4 cores and the load to 8, `registry_benchmark load --seconds 8
40000` completed 27,700 to 29,000 a second. There the nodes share a disk and use the loopback interface.

| Event | Result |
| --- | --- |
| Longest gap between receipts after a `SIGKILL` of the leader, at 1,000 a second | 165 to 311 ms in 9 kills |
| Restart of a follower to its next checkpoint, at 70 a second | 0.25 to 0.32 s with 4,000 entries; 0.30 to 0.43 s with 20 million |
| Resident memory | 50 to 60 MiB at 70 a second, with either log; about 250 MiB at saturation |

### The analysts' interfaces

The time that an interface adds to a query is the caller's wait, the driver's decoding included, minus the latency that
the Rust client reports. [`experiments/interface-overhead`](../experiments) measured it with 4,000 owners of 1,000 to 2,000
rows. One 8-core AMD EPYC VM ran everything. Each figure is the worst of three runs, in ms.

| Interface | 1 row: p50 / p99 | 120 rows: p50 / p99 | 39,400 rows: p50 |
| --- | --- | --- | --- |
| Python package, `rows` | 1.9 / 4.1 | 2.3 / 5.3 | 56 |
| Python package, `to_pandas()` | 3.4 / 7.9 | 4.3 / 8.3 | 69 |
| psql | 1.9 / 5.1 | 2.2 / 6.8 | 24 |
| psycopg | 2.2 / 3.2 | 2.7 / 5.6 | 47 |
| R | 4.2 / 9.3 | 5.7 / 10.3 | 242 |
| Console, without drawing | 2.5 / 6.7 | 3.1 / 5.5 | 12, for the 5,000 rows that it shows |
