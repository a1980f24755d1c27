# What the correctness fixes cost

`d04b6dd` and `e3b255a` ran alternately, three times each, on one otherwise idle machine with 32 cores:

```sh
vfq cluster up --dir net --owners 1000 --rows 100000..300000 --update-rate 18 --offline 0.015 --wan
vfq bench --dir net --rate 30 --warm-up 5 --seconds 35
```

| | `d04b6dd` | `e3b255a` |
| --- | --- | --- |
| Answered, of 1,066 in each run | All | All |
| p50 | 132.8 to 133.5 ms | 132.2 to 133.7 ms |
| p95 | 321 to 333 ms | 328 to 335 ms |
| p99 | 372 to 398 ms | 390 to 407 ms |
| Verification | 9.0 to 9.2 ms | 8.7 to 9.4 ms |
| Processor time of a run, with its start | 1,068 to 1,084 s | 1,045 to 1,073 s |

No difference in latency exceeds the spread between runs. This load is a tenth of the peak, and its owners are too small to show
what followers' verification of merges costs. Each `bugs/*.md` file has the costs of its own fix.

The same comparison after further fixes, which include writing each owner's query log before its reply:

| | `d04b6dd` | `cdeb3f5` |
| --- | --- | --- |
| Answered, of 1,066 in each run | All | All |
| p50 | 132.5 to 133.2 ms | 133.7 to 135.3 ms |
| p95 | 319 to 334 ms | 327 to 329 ms |
| p99 | 374 to 405 ms | 381 to 393 ms |
| Processor time of a run, with its start | 1,006 to 1,075 s | 1,022 to 1,102 s |

The median is about 1 ms higher. The host was busier during two runs of `cdeb3f5`.

A later comparison added a second run at `--rate 100` on each cluster:

| | `d04b6dd` | `b68ef0e` |
| --- | --- | --- |
| p50 at 30 a second | 132 to 134 ms | 168 to 181 ms |
| p99 at 30 a second | 380 to 411 ms | 475 to 518 ms |
| Answered at 100 a second, of 3,519 | All | 1,930 to 2,296 |

That showed [a regression of simulated owners](bugs/simulated-owners-wait-for-query-log.md). After its fix, at `--rate 100`:

| | `d04b6dd` | `e7ed4f0` |
| --- | --- | --- |
| Answered, of 3,519 in each run | All | All |
| p50 | 139 ms | 147 to 159 ms |
| p99 | 383 to 401 ms | 411 to 480 ms |
| Processor time | | 14% more |

In `e7ed4f0`, simulated owners did not wait for their query logs. In `c44f1c1` they do, without blocking a thread:

| | `d04b6dd` | `c44f1c1` |
| --- | --- | --- |
| Answered, of 3,519 in each run | All | All |
| p50 | 138 to 145 ms | 156 to 170 ms |
| p99 | 392 and 404 ms; 1,015 ms on a busy host | 471 to 494 ms |
| Processor time of a run, with its start | 1,334 to 1,494 s | 1,482 to 1,557 s |

The same command, at a later commit:

| | `d04b6dd` | `b899c76` |
| --- | --- | --- |
| Answered, of 3,519 in each run | All | All |
| p50 | 138 to 140 ms | 153 to 154 ms |
| p99 | 382 to 401 ms | 416 to 450 ms |
| Processor time of a run, with its start | 1,266 to 1,395 s | 1,453 to 1,472 s |

| | `d04b6dd` | `1427fc7` |
| --- | --- | --- |
| Answered, of 3,519 in each run | All | All |
| p50 | 138 to 141 ms | 156 to 159 ms |
| p99 | 387 to 409 ms | 438 to 449 ms |
| Processor time of a run, with its start | 1,269 to 1,405 s | 1,466 to 1,486 s |

| | `d04b6dd` | `5e44f26` |
| --- | --- | --- |
| Answered, of 3,519 in each run | All | All |
| p50 | 139 ms | 157 to 161 ms |
| p99 | 383 to 398 ms | 450 to 462 ms |
| Processor time of a run, with its start | 1,287 to 1,358 s | 1,479 to 1,519 s |

## The fixes after `42ba8e10`

Old and new ran alternately on one otherwise idle machine with 32 cores, once for each seed, on the realistic workload at 80 statements a second for 40 s:

```sh
vfq cluster up --dir net --owners 4000 --rows 200000..600000 --coordinators 4 --update-rate 20 --offline 0.015 --wan $codes
vfq bench --dir net --workload workload.jsonl --warm-up 5
```

| Seed | Sent | `42ba8e10`: answered; p50; p95; p99 in ms | New commit | The same |
| --- | --- | --- | --- | --- |
| 9521 | 2,669 | 2,652; 325; 1,183; 3,385 | `99107ff6` | 2,656; 324; 1,397; 2,973 |
| 9522 | 2,946 | 2,945; 268; 727; 1,182 | `99107ff6` | 2,945; 292; 1,116; 1,450 |
| 9523 | 3,208 | 3,203; 314; 667; 930 | `99107ff6` | 3,203; 440; 958; 1,224 |
| 9531 | 3,227 | 2,644; 655; overloaded | `fafcbf67` | 2,821; 581; overloaded |
| 9532 | 2,631 | 2,630; 257; 544; 768 | `fafcbf67` | 2,629; 271; 823; 1,863 |
| 9533 | 2,668 | 2,668; 277; 679; 1,249 | `fafcbf67` | 2,668; 290; 1,017; 1,929 |

Every sampled answer matched a row scan, and at most 0.001% of the healthy owners were excluded in each run. With seed 9531, both programs
refused hundreds of statements as overload.

**The tail is slower.** The p95 rose by 18 to 54% with all five other seeds, and the p99 by 23 to 143% with four of them. The cause was not
measured. The candidates, by reading, are the longer waits for owners whose work explains their delay, the fast lane's inline timeout of 100 ms
instead of 200, the charge for certificates on each owner's reply path, and unwinding in release builds.

One cause was found later: [an owner that stalled after a late reply](bugs/stall-after-late-reply-delays-queries.md). The owners' reply path had become [2 to 3% slower](block-cache.md).
