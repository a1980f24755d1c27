# On-demand results in rounds

## Problem

Most realistic statements have no standing view, and an on-demand view took about 14 s. An owner can evaluate any
statement from its row index in microseconds. The question was how to commit such results, so that an owner still cannot
give two analysts different values at one checkpoint. [Rounds](../docs/rounds.md) is the specification.

## Design choices

The figures in this section are arithmetic for 4,000 owners, 16 coordinators, 300 statements and 20 rounds a second. Only
the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| What the log holds | Each signed result root: 100 B each, 690 GB a day. An entry for each coordinator's batch: about 6 KB a round, 10 GB. One entry for each lane and seal, with a set of at most 503 B: at most 3 GB | The last |
| Where an owner's leaf is in that entry | Anywhere, with the owner in the leaf: a dishonest leader could add two. By identifier: a coordinator's owners are 1 in 16, so their multiproof takes about 100 B for each. By coordinator, then identifier: a few hashes for all of them | The last |
| How a coordinator gets its paths | In the reply to its submission: the second coordinator needs another way, and two batches in one entry need merging. By request, once its mirror shows the entry | By request. It costs one round trip to the leader |
| When the analyst subscribes | With its request, at every coordinator. After it has the checkpoint | After. Its round trip overlaps the owners', and retries and audits use the same request |
| Limits that depend on time | Commit to the refusal: an owner that is asked twice would sign two roots, unless it stores each round. Withhold the leaf | Withhold. The owner then always evaluates, so a rate limit saves it no CPU |
| Detecting late owners | A new mechanism. One more instance of the fan-out's router for each lane | The router, and on the client the same scatter logic |
| Interval | 40 ms needs a finer tick in every node. 50 ms is the existing tick | 50 ms: 5 ms more waiting, and a fifth fewer signatures |

Two attacks by a single coordinator survive a leader that merely checks signatures:

- It sends an owner the real round number with other scans or an older version, and logs the valid signature first. So
  the signature binds the owner's root and its list of scans, and the leader checks both against the round.
- It fills an analyst's share of the queue, or its rate limit at every owner, in that analyst's name. So analysts sign
  their requests, and the leader lists each once.

## Admission

The leader sees when half of a lane's result roots have arrived. That closes the loop over owners, coordinators and itself
with no further message, so a window on unanswered cost adapts to the hardware. It replaced the client's concurrency limiter
and the coordinators' admission requests. Coordinators' limits on tree proofs stay, because those bypass the leader.

In a model with a fixed capacity (`round_tests.rs`), twice the capacity keeps at least 90% of it as goodput, and a pause of
1.5 s at 300 requests a second refuses nothing. Overload was not measured on a network with the final code.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Proving an entry from the follower's window of the log | That window starts at the previous checkpoint. Tests on an idle network passed, and queries under load timed out | Prove from the mirror's log |
| Refusing when the queue plus four times the analyst's own part is full | A flood filled a fifth of the capacity for bursts, which is more than the capacity under standing load. So the others were refused too | Refuse by the cost that the request itself would wait for |
| Charging owners' rate limits for each message | One analyst's retry through the second coordinator repeats the lane, and charged everyone in it again | Remember recent charges |
| A new round only if coverage is not met | By reading: a change of leader could exclude healthy owners down to the threshold | Also repeat if over 0.1% of the results are lost |
| 300 queries/s to 500 owners, with less CPU than the owners and the generator needed | Latency reached a minute, and answers took 4.6 times the bytes that they took at 80/s. A hedge makes the second coordinator ask for the whole lane, outside the leader's window | At most 4 lanes in flight. Its effect was not measured |
| Hedging consistency proofs after 100 ms instead of 500 | No gain with a paused coordinator | Reverted |

## The price of logging

One shared 32-core VM; 500 owners of 5,000 to 10,000 rows, 1.5% of them down; 4 coordinators; the simulated WAN; 1,102
realistic statements in 15 s, 989 of them on demand; no row proofs. Three alternating runs of
[each variant](../experiments/unlogged-results/README.md), each directly after a start, which dominates the p99.

| | Logged | Only signed |
| --- | --- | --- |
| p50, ms | 178, 190, 190 | 145, 162, 167 |
| p99, ms | 498, 490, 511 | 496, 511, 515 |
| Bytes of an answer | 107 to 108 kB | 102 to 103 kB |
| Verification, ms | 7.7 to 8.5 | 8.4 to 9.3, in smaller batches |
| CPU of the 5 registry nodes, s | 6.3 to 7.4 | 3.1 to 3.4 |
| CPU of the coordinators, s | 17.1 to 19.7 | 16.5 to 20.0 |
| Log entries with their hashes | 115 to 126 kB | 80 to 87 kB |

Logging costs 24 to 33 ms at the median, 5% of the bytes, and about 25 µs of the registry's CPU for each result root. With
4,000 owners the download takes longer than the logging that it overlaps, so the first figure should shrink.

## Faults

The same network and workload, one run of 15 s each. No query failed.

| Fault | p50, ms | p99, ms |
| --- | --- | --- |
| None, after a first run | 187 | 268 |
| Leader killed | 192 | 285 |
| Leader paused | 196 | 859 |
| Coordinator killed | 182 | 248 |
| Coordinator paused | 200, 198 | 910, 1,224 |

A paused leader costs the election timeout of at least 550 ms. A paused coordinator slows queries for the 4 to 5 s until
links give it up. Each session hedges by itself, and waits 300 ms for its report on the owners that are down. That explains
only a part of the delay; the rest was not traced.
