# Removing standing views

## Problem

A query had two paths. If a standing view served it, the client asked each owner for a pruned aggregate tree at its latest
checkpoint. Otherwise it joined a round. Views came first, and then lost their purpose in two steps:

- A tree is not bound to the committed rows. Once row proofs existed, a view's cells needed the same ones as a round's.
- Realistic statements have their own code lists and dates. Views served 3% of them at peak load, and the proof cache hit 0.7%.

They still cost a second scan type, claim type, audit and admission controller. The client's `fetch_commitments` chose between the
paths and fell back from one to the other, with eight `continue`s. All 93 session tests ran the path that served 3%, because their
mock coordinators refused rounds.

## Options

| Option | Verdict |
| --- | --- |
| Keep both paths | Each later change of results, such as retractions, needs two implementations |
| Keep views only as a cache inside owners | The row index already answers those statements in microseconds |
| **Remove them, and keep a decoder for old saved answers** | Chosen |

## Gained

| Part | Net lines removed, without tests |
| --- | --- |
| Coordinator: scheduler, dispatcher, shedding, target accounting | 1,004 |
| Client: view fetches, the proof cache, view claims | 714 |
| Transport and messages | 147 |
| Simulator, command line and auditor | 297 |

Owners, the verifier and the planner lost their parts separately. Every query now sees each write that was confirmed before it
began, since a round's checkpoint follows its request.

The `standard` class of `vfq bench`, which views served completely, ran twice with each program: 200 owners of 20,000 to 40,000
rows, 135 queries at 10 a second, no proof cache. The machine was shared, at a load of 45 to 55 on 32 cores, and the new program was
a development build. So only the bytes are comparable, and the times show a direction.

| | Views, `abfe360` | Rounds |
| --- | --- | --- |
| Bytes of an answer | 82 kB | 29 kB |
| Answers with row proofs | 44 | 44 |
| p50 | 27 and 49 ms | 82 and 85 ms |
| p99 | 580 and 230 ms | 453 and 294 ms |

The class has not run through rounds at peak load.

## Lost

- **The median latency on a LAN,** because a query waits for a round and for its log entry.
- **Cheap verification of common statements.** The earlier benchmarks at 4,000 owners had 7.8 ms of an analyst's CPU for a view,
  and 72 ms for a round.
- **Answers without a leader.** A view could answer from a checkpoint of up to 10 s ago, so it passed through an election.
- **One value for a root's lifetime.** A tree fixed an owner's cells until its next root. A result is fixed only for its round.
  Two different results for one root are still a fraud proof.
- **Carrying proofs over** to a newer checkpoint. An expired round is repeated whole.
- **The coordinator's shedding,** which never saw rounds. The registry's leader is the only point of admission.

## The tests

- The session tests keep their mock registry, because they fork logs, set clocks and start 15 networks in one test. One file,
  `mock_round.rs`, runs an honest round for them. Porting them all to real servers was the plan, and was dropped when that file
  turned out to be 160 lines, with which 78 of 79 tests passed at the first run.
- Lies within a round moved to real servers with hooks, in `vfq-sim/tests/rounds/exclusions.rs`.
- Each lie about a tree became the same lie about a lane: an altered, truncated or oversized reply, an older version, cells above the
  row count, and malformed cells. A coordinator substitutes scans or versions in its requests to owners. No test had done that in a
  round before.
- The coordinator's tests first failed at random with `no results within 12s`. The guess was a lost feed. The cause was the mock:
  two rounds with equal scans and no requests have one manifest digest, under which the mirror stores their content.

## A side effect

The coordinator's router for views also kept the table of available owners, and marked stalled ones in it. The routers of the lanes
never did. The table now follows connections alone, as it did for every round, so `vfq_coordinator_serving_owners` counts a
stalled owner.
