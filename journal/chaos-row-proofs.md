# Row proofs under faults

## Problem

With row proofs on every query, all three seeds of the fault tests failed liveness. The workload was then changed so that about
98% of its queries asked for none, which hid the causes. Each of 12 owners holds over 5% of the rows, so every answer needs 12 proofs.

The load of release 0.1.0 is restored, with its random stream and default options. The stream of queries for rounds, which was added
later and doubles the rate, stays and now uses the defaults too. That makes about 22 queries and 250 proofs a second.

All figures are from debug builds on a 32-core machine that was compiling other work, at a load average of 100 to 435.

## Causes

| Cause | Evidence | Change | Gain |
| --- | --- | --- | --- |
| Proving was slower than the load | About 70 ms for each proof, and one thread for each owner. Latency passed 10 s after 10 s | A faster prover, and threads for each proof. They were not measured separately | Seed 3 went from 684 violations to none, with a median latency of 0.2 to 0.8 s |
| A backlog sustained itself | Proofs arrived after their checkpoints had expired, so queries asked again. Healthy owners were excluded and challenged | A session has at most 16 queries at one owner. The others wait, and move to a new checkpoint before they ask | See below |

The second cause showed with 24 owners and 40 queries a second (`vfq chaos --seed 61201 --concurrency 4`). These are the queries
that were sent from second 70 to 130, after an outage. The second run was stopped at second 145, with some queries still waiting.

| | Answered | Unavailable | Proofs in answers |
| --- | --- | --- | --- |
| Before | 766 | 1,544 | 15 |
| With the limit | 2,178 | 0 | 2,833 |

Without the limit, the network had not recovered after five minutes. With it, that run still exceeds the machine, and queries took up to 62 s.
A limit of 4 was rejected untried: a coordinator that withholds proofs delays each query by 4 s, which would allow one query a second.

A wrong guess: raising the priority of the shell that starts a run does little, because each server starts its own session.

## Runs

No run violated P1 to P5 or the proof rule, or returned a wrong value. Each fault ran at least once.

| Seeds | Owners, `--rate` | Faults | Liveness |
| --- | --- | --- | --- |
| 1 to 4 | 12, 10 | Those of the tests | Pass at a load average of 90 to 170 |
| 1 to 4 | 12, 10 | The same, with the limit | **Fail** at 155 to 435: queries took up to 21 s |
| 1 to 4 | 12, 10 | The same build, repeated once | Pass at a load average of 40 |
| 5 | 12, 10 | Withheld row proofs | Pass, once the fault restarted the owner, whose hook had made it discard challenges |
| 7 | 24, 20 | Four, one at a time | Pass |
| 61202, 61203 | 12, 10 | Ten others | Pass |
| 61204, 61205 | 12, 10 | Seven others, with outages of 10 and 16 s | **Fail**: 200 proofs a second did not clear the backlog |
| 61204, 61205 | 12, 5 | The same, at the total rate of release 0.1.0 | Pass |
| 61201 | 24, 20 | All, four at a time | **Fail**, and stopped unchecked |

The builds that passed and failed seeds 1 to 4 need the same CPU time for a proof, 33 and 32 ms when measured side by side.
A run of the tests uses about 18 cores.

## A false P3 violation

Seed 2 later failed once, because a probe query included a dishonest owner. The verifier was suspected first, wrongly. Concurrent faults share
the probe session, and an expected exclusion applied to all its queries in a period. The coordinator's fault delayed the owner fault's tree
probe for 1.9 s, and sent its own probe for a round meanwhile. The owners falsified only trees and tree proofs, so their results in the round
were correct, had row proofs, and were rightly included. The tree probe excluded all four.

An expected exclusion now lists the statements that its fault affects, and fails if no query tests it. Lost rows still affect every statement.
A session for each fault was rejected untried: it would no longer check the tree probes of concurrent faults.

## Open

- Nothing refuses a query because proofs are overloaded, so latency grows up to the query's timeout.
- The limit applies to one session. Concurrent `vfq query` processes do not share it.

## Released formats

Every format that release 0.1.0 writes was written again with that program, or taken from its fixture, and opened with this build.
Two were refused: benchmark records, and histories with an acknowledged write, whose JSON had changed with the root update's encoding.
Both now open, and `fixtures/records-v1` holds them. An auditor's baselines and a session's usage of on-demand views are ignored,
since their features are gone. A released history in which a query waited for an on-demand view fails today's stricter liveness check.

## A liveness failure under other load

At `5e44f26`, `keeps_the_promises_through_lost_disks_and_power` failed in a full test run: one query of about 1,080 ended 127 ms after
its deadline, behind a backlog of row proofs. Other networks were using 8 of the 32 cores, and provers run at a lower priority.
Its command was then run with release builds, alternately:

| Machine | `1427fc7`, slowest query | `5e44f26`, slowest query |
| --- | --- | --- |
| Beside two other networks | 19.0 s, passed | 21.1 s, failed |
| Beside those and, in part, a build | 14.6 s, passed | 12.2 s, passed |
| Idle | 9.7 and 10.3 s, passed | 9.7 and 8.9 s, passed |

So this is the known need for idle cores, and no regression shows on an idle machine. The test is unchanged.
