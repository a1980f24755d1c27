# Independent promise check

A model that wrote none of the product's code recorded what analysts and owners sent and received while nodes failed
under load, and checked the record against each promise. No run broke P1 to P5 or returned a wrong value. Three liveness
bugs and one bug in the local launcher were found and fixed. The last commit checked is 9b9d10e. Two of its five runs each
reported one liveness violation. Both point to the test harnesses, and both are open (findings 7 and 8).

## Promises and checks

| Promise | Check on the record |
| --- | --- |
| P1: an acknowledged write is never lost | The final log holds each acknowledged root and announcement below its checkpoint's size. Versions have no gaps. A retried file counts once |
| P2: one history | Each served or answered checkpoint is a prefix of the final log, which is equal on all nodes. Served checkpoints have 3 valid signatures |
| P2: no write without a majority | While none exists, no new write or query succeeds, and checkpoints stop growing |
| P3: verifiable answers | Each named version, root and row count is the logged one at that checkpoint. Values are true. `vfq verify` reproduces each saved answer, and rejects every fifth after a bit is flipped |
| P4: freshness | Nobody saw the checkpoint or a later one 10 s before the answer. Sessions never go backwards. A command sees every write acknowledged before it started |
| P5: coverage | Each selected owner is listed once. The recomputed coverage equals the reported one, and decides between answer and refusal |
| Service resumes within 10 s | By then there is a complete answer, a write by each standalone owner and a new checkpoint on each node. Nothing fails afterwards |
| A minority of nodes or one coordinator may fail | No request fails and no owner is excluded meanwhile, except for a view that it is still building |
| A node with an old, empty or damaged disk catches up first; no decision uses a wall clock | All of the above, under those faults |
| An owner that lost rows says so, and answers nothing until they are reloaded | The value check, and its error messages |
| Anyone can audit the log | A separate C2SP reader accepts the entry bundles and leaf hash tiles. `vfq monitor` accepts the log and sampled saved answers |

## Method

The recorder and checker are throwaway Python scripts that share no code with the product. They use only the command
line and the HTTP log, with their own RFC 6962 hashing and decoding of root updates.

The network has 5 registry nodes, 2 coordinators, the auditor, 24 simulated owners (24 appends/s) and 6 standalone owners
that ingest generated files in a loop. Six `vfq query --save` loops share three session files. Two thirds of their
statements select the standalone owners and are compared with SQLite on the generated rows. The rest count all owners'
rows and are compared with the log. `vfq chaos record` adds 20 queries/s, which `vfq chaos check` judges.

To show that the checks can fail, the checker alters each record in 18 ways, such as a count off by one, a stale answer
or a write without a majority. It detected all 18 in every run from 694277b on.

| Setup | Faults |
| --- | --- |
| Nine VMs | Real symmetric, one-way and three-way partitions. Power loss, which drops unsynced writes and the restart mark, on one node and on all servers and owners. An old backup while the newest nodes are cut off. Kills and pauses of the leader, a coordinator and owners. A paused majority, two empty disks, flipped bits, full disks, an owner's old backup, and clock jumps of an hour on all machines, the analysts' too |
| One 8-core VM | The same, with partitions through relays, and kills instead of power loss and the three-way partition |
| Overlapping, one VM | Three sequences of 20 random faults about 1 s apart, in which at most two nodes lose data. A restart on a full disk |

## Runs

| Commit | Setup | Seed | Answers | Acknowledged writes | Slowest resumption | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 3dd91b9 | Nine VMs | 7101 | 4,302 | 4,586 | Never | Findings 2, 3, 4 |
| 3dd91b9 | One VM | 7102 | 2,354 | 2,372 | Never | Findings 2, 3, 4 |
| 694277b | Overlapping | 7202 | 1,542 | 1,663 | Never | Finding 2 |
| f1a2a41 | Nine VMs | 7101 | 6,005 | 4,630 | 9.0 s | Pass |
| f1a2a41 | One VM | 7102 | 5,935 | 4,434 | 4.9 s | Pass |
| f1a2a41 | Overlapping | 7202, 7203 | 4,670 | 3,565 | 3.8 s | Pass |
| 38a4ce7 | Nine VMs | 8301 | 5,985 | 4,444 | 6.5 s | Pass; see below |
| 38a4ce7 | One VM | 8302 | 6,212 | 4,475 | 3.5 s | Pass |
| 38a4ce7 | Overlapping | 8303 | 1,281 | 1,051 | 19.9 s | Finding 6 |
| 38a4ce7 | Overlapping, SIGHUP ignored | 8303 | 2,162 | 1,628 | 3.3 s | Pass |

On 38a4ce7, 5,181 of the answers are cohorts grouped on two or three columns. Under a minority fault, the longest gap
between answers was 1.9 s.

In run 8301, recording began before the last owners were enrolled. `vfq chaos check` therefore reported 7 liveness
violations, all for owners without a first root, in the first 3 s and before any fault. The Python checker crashed on the
same queries, and was corrected to take the owner set from the log. The record was checked again, not rerun.

The product's `vfq chaos`, with seeds that its authors had not chosen:

| Commit | Seeds | Options | Answers and refusals | Result |
| --- | --- | --- | --- | --- |
| bfeb63b | 90212 | `--concurrency 4` | | Finding 1 |
| bfeb63b, f1a2a41 | 90211, 90215 | As in their later rows | | Aborted: finding 5 |
| 3dd91b9 | 90211, 90213 | All faults, concurrency 1 and 4, `--update-rate 40` | 18,086 | Pass |
| 694277b | 12 seeds | Dishonest owners and coordinator, killed clients | 12,976 | Pass |
| f1a2a41 | 90212 | `--concurrency 4` | 5,899 | Pass |
| f1a2a41 | 90215 | `--owners 200 --update-rate 70 --rate 60 --concurrency 4` | 30,751 | Pass |
| 38a4ce7 | 93001 to 93004 | All 29 faults, at concurrency 4 and one at a time | 17,567 | Pass |

A bug in the Python recorder voided the first attempt at 7101 and 7102. Restarting the machines' programs also cut short
one attempt at 90211 and 90213.

## Repeat after the last fixes

A second model that wrote none of the code ran the same scripts on 9b9d10e, which includes the view wait fix (58d6750)
and the launcher fix. The fault schedules were not shortened, and no run was repeated.

| Setup | Seed | Answers | Acknowledged writes | Slowest resumption | Result |
| --- | --- | --- | --- | --- | --- |
| Overlapping, without `nohup` | 8303 | 2,319 | 1,777 | 2.9 s | Pass |
| Overlapping, without `nohup` | 9403 | 2,224 | 1,663 | 2.6 s | Pass |
| Nine VMs | 9401 | 5,997 | 4,639 | 6.8 s | One liveness violation: finding 8 |

All 10,540 answers had true values, and P1 to P5 held. In each run, the checker detected all 18 alterations, and
`vfq chaos check` and `vfq monitor` passed.

| `vfq chaos --concurrency 4`, seed | P1 to P5 and value violations | Liveness violations | Result |
| --- | --- | --- | --- |
| 94001 | 0 | 1 of 23,889 assertions | Fail: finding 7 |
| 94002 | 0 | 0 of 22,120 assertions | Pass |

The sequential run on one VM was not repeated. No run slowed the network, the condition that the view wait fix addresses.

## Findings

| | Problem | Status |
| --- | --- | --- |
| 1 | One dishonest coordinator's denial, during a registry failover, made the auditor exit | Fixed: 47bc069, 4fc5ecc |
| 2 | After a crash, a running `vfq owner ingest` took the data directory, so `vfq owner run` exited and the owner stayed offline. `vfq chaos` missed this because it runs only simulated owners | Fixed: 6d0247b |
| 3 | After power loss, 30 owners on 4 cores needed 13.1 s to answer again | 9.0 s after dd4710e, and 6.5 s at 38a4ce7 |
| 4 | After an old backup, a new file that arrives before the reload makes that reload fail once | Documented: 6d0247b. The recorder now repeats the reload, as the error message asks |
| 5 | Local clusters chose ports inside some machines' ephemeral range, so a node could fail to listen | Fixed: a5dbfb1 |
| 6 | If a process is paused while its `vfq cluster start` still waits, the kernel kills it with SIGHUP when that command exits, because its process group becomes orphaned. The other nodes correctly reported `needs_operator` | Fixed: 9b9d10e starts each process in its own session. Seed 8303 now passes without `nohup` |
| 7 | In run 94001, one append never returned while `owner-duplicate` overlapped a coordinator outage. The owner's other process kept writing, and was acknowledged 0.1 s after the outage. Probably the injector killed the duplicate with the append in flight: `check_writes` excuses a killed process only if it restarts | Fixed, in the checker. The authors' reading of the history agrees: a process sends one write at a time for an owner, and the surviving process kept writing for this one, so the unreturned write was the killed duplicate's. Its rows had already been acknowledged. Events now name their process and the injector records the kill, so only the death of a write's own process excuses it. Before, the start of a duplicate also excused a write of the original |
| 8 | In run 9401, one status poll found a node's disk full 0.23 s before the recorded start of the full-disk fault. That machine's injector ran 0.30 s ahead of the recorder's, and the Python checker allows 0.2 s | Open, in the throwaway scripts. The tolerance was not changed |

## Changes to fault tests

| Commit | Change | Verdict |
| --- | --- | --- |
| 8453243 | More frequent snapshots. Also cut appends from 40 to 24 a second, and from 20 to 12 in CI, without saying so | Less strict. Restored in eab5c80 |
| 108d764 | A 3 s grace period in CI. Also halved the rows that the value check scans, without saying so | Less strict. Restored in eab5c80, with a client fix in 8afd854 |
| 3c69ce9, b17f233 | With a faulty coordinator, a query may end as unavailable instead of refused | Slightly less strict. Accepted, since it applies only if the healthy owners miss the threshold |
| a7fc633 | An owner that proves an older version picks one whose proof differs. One probe query for each coordinator behavior, instead of retries | Accepted. The old injector could send a correct proof and expect a rejection. The checks are unchanged |
| 217ab14 | Fewer rows in the test of separate hosts | No fault depends on the row count |
| eff6974, 51537e4 | Snapshot thresholds in owner recovery tests | As strict: the snapshot is now forced |
| 8afd854, 36bda37, b89c720 | Unit tests follow the new grace period, and time a quota from its declaration | As strict |

## Not covered

Every required fault has a test, but these are outside `vfq chaos`, and so not tested by it under load:

- 4,000 owners reconnecting at once, and endless replies: coordinator tests only.
- One view committed twice: a verifier test only.
- The loss of unsynced writes, and a wrong clock on a client: simulations, unit tests and the runs above.
- Node replacement and disaster recovery: the simulation and command-line tests.
- Standalone owners: their own tests and the runs above.

This check did not cover:

- Faults with more than 200 owners, or with millions of rows in one. Owner restart has the least slack against 10 s, and
  slows with the number of owners on a machine.
- A real suspend, key rotation, and the audit's detection of false views.
- Independent dishonest parties. Those runs use the product's own injector and checker, and a flipped bit in a saved answer
  tests only its checksum.
- The 10,000 simulation seeds and the fuzzers, which were not rerun.
