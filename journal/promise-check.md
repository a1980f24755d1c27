# Independent promise check

A model that wrote none of the product's code listed the promises of network format 4 anew, and wrote `tests/check_promises.py`.
[The manual](../docs/promises.md#the-independent-check) has its command. The sections from [Earlier checks](#earlier-checks) on
describe other checkers and earlier formats.

## The promises of format 4

The sources are the brief, the README and `docs/`. `tests/test_promises.py` shows for each check that it rejects a corrupted history.

| Promise | Source | Check |
| --- | --- | --- |
| P1: a confirmed root, attribute or steward's change is in the log for good | Brief; `promises.md` | `durability` |
| A load is stored completely or not at all, and a repetition changes nothing. Roots form one chain | `ingest.md`; `log-format.md` | `roots`, `values` |
| P2: all checkpoints are prefixes of one log, and signed by a majority of the voters of their time | Brief; `runbook.md` | `single_history` |
| P2: without a majority, nothing is confirmed or answered | Brief | `majority` |
| P3: an answer names the logged roots at its checkpoint, and no suspended owner. A call's statements share both | Brief; `querying.md` | `named_roots` |
| P3, P7: results equal DuckDB's on the live rows that the loads declare, also for patients, cohorts and late attributes | `sql.md`; `ingest.md`; `patients.md` | `values` |
| P3a, P3b: only a Committed answer counts a lie, and only one that the proof rule permits. The label is true | `trust-model.md` | `values` |
| P3b: an honest owner is neither overdue nor uncertified while a minority of the certifiers fails | `certifiers.md` | `certification` |
| P4: a checkpoint is at most 10 s old, and never goes backwards. A command sees every earlier confirmed write | Brief; `querying.md` | `freshness`, `answer_age` |
| P5: each selected owner is listed once, and the true coverage decides about a refusal | Brief | `coverage` |
| Verified reasons are true, and no honest owner is suspended | `querying.md`; `audit.md` | `exclusions` |
| P6: a revoked analyst gets no answer after 10 s, even in an open session. A replaced steward key writes nothing | `promises.md` | `revocations` |
| P9: a pin fixes the roots of its creation, and only a logged event removes an owner | `pins.md` | `pins`, `values` |
| Saved, pending and Certified files verify with the first trust file, and hold the printed answer. `values_changed` is true | `querying.md`; `runbook.md` | `saved_answers` |
| A fault costs only time: no other exit code than 0, 3 and 5, no server exits, and a restored owner returns. `owner audit` and `monitor` pass | `promises.md`; `owner.md` | `exit_codes` |
| Service is complete from 10 s after a fault. A minority of nodes or one coordinator fails no query, and hides no owner | `promises.md` | `availability` |

These promises are outside this check:

- P8, erasure, which takes 32 days on the registry clock, and `drop-pin` and `clear`.
- Disaster recovery, forks, dishonest nodes and certifiers, lost unsynced writes, full disks and wrong clocks.
- Python, the console, studies, summaries, masking, disclosure limits, overload and file formats.
- The proof rule for sums, extremes, patients and dropped rows, for cells through the proxy, and in a query of over 5 s.
- That two askers of one scan count the same lie, and all speed targets.

## Design

The network has 5 registry nodes, 3 coordinators, 5 certifiers, an auditor, 6 standalone owners and 10 simulated ones, each process in
its own network namespace. Two owners have 20,000 rows, and the others 100 to 200. So most answers have both proved and unproved
owners, which 16 equal owners would not give. Only coordinators and simulated owners can lie, so they alone run under `vfq cluster`, and
the simulated owners' rows come from `cluster export`.

A root does not say which load it holds. Each owner therefore runs one operation at a time, and each load changes its row count. A
root then has the model's state before or after the current operation, and any other row count is a violation.
After a reset, roots are void until one has every announced attribute. A void root has no state, so an answer, pin or receipt that uses one is a violation.

## Runs of format 4

All ran on one machine of 32 cores. Builds kept its load between 100 and 1,300 for seeds 1 to 7. Seeds 8 and 9 ran once each, on 8 of those cores.

| Commit | Seed | Faults | Results | Result |
| --- | --- | --- | --- | --- |
| `59dbe569` | 1 to 4 | Each kind then written, split over three concurrent networks; repeated pauses of owners | Not added up | No wrong value, lost write or fork. 34 violations of time limits under the first defaults, and three exits |
| `59dbe569` | 5 | 58, each kind then written | 2,905 | One late load |
| `9630568d` | 6 | 34: disks, lies and replaced nodes, also while servers fail | 2,130 | Two roots with earlier rows |
| `79e1cd23` | 7 | 68, each kind | 3,037 | One root with earlier rows |
| `f5d7ce0a` | 8 | 68, each kind | 4,047 | No wrong value, lost write or fork. Five violations of `availability`, all at pins of an overdue owner |
| `7484796e` | 9 | 44 of the 68 kinds, in 570 s | 1,916 | No violation. No owner became overdue, so it does not retest the finding of seed 8 |

Two shorter runs on the branches that added changes of members and of the steward's key found the late load, and the last error below.

| Finding | Status |
| --- | --- |
| **After a reset, an owner first logs the rows that it had when it announced an attribute, and that root is active.** A pin at that moment gave a Verified answer with 10 deleted rows, and without 400,000 confirmed ones. A current answer excluded the owner, but reported 99% of the rows instead of 0.2%. No answer of the runs used such a root, which lasted 0.1 s in seed 6 | [Fixed](bugs/past-root-after-a-reset.md) in `a8e60b0e` |
| **If an owner died at such a root and was restored from a copy of that age, it published the copy.** A Verified answer counted 10 deleted rows, and lacked 120,000 confirmed ones. Found in a review of the first fix | Fixed in `1d3161a7`. On `7484796e`, the owner stays excluded and reports an outdated copy. With an empty data directory, on `f5d7ce0a`, it became active once the first file was loaded again |
| If the root before a reset had no live rows, the reference verifier counts those of the repeated root. It reported 99.0% of the rows, and `vfq verify` the correct 100%. Found in the same review | Fixed in the reference verifier after `7484796e`. The saved answer was not verified again |
| In seed 8, two pins were created while a paused owner was `certificate_overdue`. They still excluded it 40 s after it had caught up, although `pins.md` said that it returns | The product follows `saved-answers.md`, which takes the status from the pinned record, so the pin's numbers stay the same. `pins.md` is corrected. The check is unchanged, and reports any run that queries such a pin |
| A load that waited for the rate of retractions announced 7 s and took 57 s, without a fault. It needs an owner that has published steadily for a minute | Fixed in `9089b317`. Its reproduction takes the announced 3 s instead of 36 |
| In seed 2, three paused owners ended without a message when they were resumed | Unexplained. The exit status was not recorded, and the processes shared the caller's process group. Both have changed, and no later pause has repeated it |

The checker was wrong in these ways:

- **Its first defaults overloaded the machine.** With a period of 4 s, a large owner's certificate took about as long as the period, and
  each of 18 owners used 24 threads for each job. Owners now have `cpu_cores = 2`, and the period is 10 s.
- It demanded certification from a `finalize` that had waited for only 7 s. The promise is the period's deadline, so the rule now applies after 40 s.
- It allowed every load 10 s, although one may wait a period for the rate of retractions. It now adds the delay that the load announces.
- It stopped an owner before the rotation of its key, and not afterwards as the runbook says. A load then ran an owner with the old key,
  and kept the data directory from the restarted owner for its timeout of 30 s.

## Upgrades

The tests open a fixture of each release, which `vfq cluster` wrote. In addition, the programs of `e9e9ff6`, `d04b6dd` and `abfe360` each
deployed a network with `party` and `steward`: three owners, 36 loads of about 80,000 rows in all, a late attribute, a reset and six saved answers.
Each was upgraded as `docs/upgrade.md` says, to `59dbe569` and in a second run to `79e1cd23`. All six runs passed:

- Six statements over every column equalled DuckDB's on the files, before the upgrade, with row proofs after it, and at a pin after an append and an undo.
- The saved answers verified with both trust files, and kept their values and roots.
- `owner audit` passed, a repeated file added nothing, and `monitor` replayed the log from its start and from its old progress.

## Earlier checks

Models that wrote none of the product's code recorded what analysts and owners sent and received while nodes failed
under load, and checked the record against each promise. No fault run broke P1 to P6 or returned a wrong value. Ordinary
use did: overlapping files were counted twice, and a truncated pipe was stored (findings 10 and 11, both fixed).

4f99f0a passed on three networks of nine VMs each: 62,762 answers, all with true values, and no violation. The slowest
recovery was that of 24 busy owners on 4 cores after a power loss: 8.0 s, against a limit of 10 s (finding 14).

a00b5ca adds a fix to the client and one to the owner's control socket. It passed on
two networks of nine VMs each, with every planned fault: 34,031 answers, all with true values, no violation, and a slowest
recovery of 6.2 s. It also passed on one machine, with 42,727 answers.

The last of these checked d3b1d93, with rounds and row proofs. It passed one run on 16 VMs with 1,008 owners: 21,856 answers,
all scanned, and no violation. The next section describes that run, and the later ones the earlier commits.

## Rounds and row proofs: d3b1d93

One run with seed 62001, a release build and default options. Unlike the earlier runs, it relies on the product's own recorder and
checker, `vfq chaos record` and `vfq chaos check`. A script adds the checks of revocation, latency and saved answers. The authors
wrote that script and the fault schedule. A model that wrote none of them ran them and read the record.

| | |
| --- | --- |
| Machines | 5 registry nodes of 2 cores, 4 coordinators of 3, 6 owner hosts of 8, and the analysts on 8. Processor speeds differ by up to a factor of 2 |
| Owners | 1,008 of 2,000 to 20,000 rows on the simulated WAN, 1.5% of them offline or stalled. 40 appends a second, and a new attribute every 30 s |
| Start | Release 0.1.0 created the network and served 56 queries. It was then stopped and upgraded |
| Queries | 24,573 more in 642 s: 21,819 answered, 2,572 refused for coverage, and 182 unavailable. The answers and refusals list 13,574 row proofs |
| Writes | 26,283 acknowledged. 41 failed: 23 of suspended owners, 8 of an owner that had lost rows, and 10 at the stop for the upgrade |
| Registry faults | Three kills and a pause of the leader, an old disk, an empty disk, three partitions of a minority (one of them one-way), a three-way partition, and a power loss on one node |
| Coordinator faults | Each dishonest behavior for 4 s, a kill, a partition and a revocation |
| Owner faults | Two kills, a partition and a power loss of a host. An old disk, an empty disk, 900 false rows, doubled results, withheld row proofs, and second roots in 8 evaluations |
| Other faults | An analyst's revocation, and a power loss on all 15 servers and owner hosts, which drops unsynced writes |

Of the refused queries, 1,679 asked for a coverage of 1, while some owner was always offline. All unavailable ones began during the
three-way partition or the power loss on all machines, or within 4 s after the latter.

| Promise | Assertions | Violations |
| --- | --- | --- |
| P1 durability, also across the upgrade | 25,942 | 0 |
| P2 one history, and no write without a majority | 64,881 | 0 |
| P3 logged roots | 24,447 | 0 |
| P3 values, and P3a row proofs | 21,856 answers each, 37 of them from 0.1.0 | 0 |
| P4 freshness | 48,894 | 0 |
| P5 coverage | 24,447 | 0 |
| P6 revocation | The last answer came 4.6 s after it, and 51 attempts after the limit failed | 0 |
| Liveness | 73,763 | 0 |
| Saved answers verify, and agree with the replayed log | 15, one of them from 0.1.0 | 0 |

The planned sample of 5 billion rows held only 371 answers, and so few from the seconds in which an owner lied. The same record was
therefore split into 28 parts, and every answer was scanned. That took 5 minutes on 56 cores. As documented, the value check
accepts an unproved owner's injected lie if it is below the proof rule.

| Fault | Recovery |
| --- | --- |
| Any fault of a registry minority | No query failed. The slowest took 2.0 s |
| A coordinator is killed; cut off; silent or withholding log proofs | No query failed. The slowest took 0.7 s; 4.1 s; 5.9 s |
| An owner host is killed; loses power | Its 168 owners were in answers 1.7 s; 2.1 s after its restart |
| Three-way partition | The first new query returned 1.4 s after its end, and the backlog within 3.0 s. One query took until 8.9 s, because an owner stalled before its row proof |
| Power loss on all machines | The first new answer with the usual coverage came 4.0 s after the restart, and the backlog within 5.2 s. In that backlog, 15 queries were refused as overload |
| An owner has false rows; doubles its results | It was suspended 1.3 s after its first answer; 3.9 s after it began |
| An owner withholds row proofs | Queries that needed its proof took up to 15.6 s, and 0.2 s once its coordinators stopped waiting |

The end of a partition or a restart is recorded up to 1 s late, so those times can be that much too short.

Honest owners were challenged too, when they went offline between a result and its row proof or had just restarted. Four stayed offline
beyond the deadline, so answers listed them as `challenge_overdue` instead of `offline` or `stalled`. Each was included again after
its outage, and none was suspended. So that reason alone does not show dishonesty.

This run did not check:

- Any later commit, a second seed, or faults at 4,000 owners, 300 queries a second or millions of rows for each owner.
- Full disks, failed writes, flipped bits, clock jumps, a suspended or killed client, a duplicate owner, and `needs_operator`.
- Owners that falsify trees or their proofs, or change a committed row, and how soon an audit finds a small lie.
- That two analysts get the same value from an owner that signs two roots. The checker accepts either value below the proof rule,
  and does not compare answers. `an_owner_that_signs_two_roots_for_one_round_excludes_only_itself` tests that fault.
- The proof rule for dropped rows, `MIN` and `MAX`, and a missing row proof in a query of 5 s or more.
- Which owners a saved answer excludes.
- Key rotation, replaced nodes, new epochs, and the evidence of a fork.
- Standalone owners and their loads, and the user checks below: DuckDB, groups of statements, Python, the proxy, masking,
  disclosure limits, the query log and overload.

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
| P6: a revoked or replaced key is refused within 10 s | The time of the last answer to an open Python session, a proxy and the command line. Answers saved before a rotation verify with the new trust file |
| Servers rotate, join, leave and restart one at a time without an outage | No request fails and no owner is excluded meanwhile |
| Python and the proxy give the same verified answers | P2 to P5 on their answers. Without a majority, they may answer from their last checkpoint for at most 10 s |
| A file is loaded completely or not at all, and no record twice | The user checks and file sequences below |
| Exports load; SQL equals DuckDB's; the schema grows live; owners' limits hold; unmapped columns are not stored; the proxy needs its token | The user checks |
| Statements of one call share their owners; `max_excluded_count` is right; no honest owner is accused | Each recorded answer. At the end, `vfq owner audit` passes on the standalone owners |
| Overload or a lossy network costs only time | P1 to P5 meanwhile, and resumption afterwards |
| After a power loss with a node missing, the registry waits for an operator | A node reports `needs_operator`, and nothing is confirmed. `vfq registry recover` refuses a wrong list, and loses no write with the right one |
| A fork stops a session and the monitor, with evidence | A user check restores every node from an old backup |
| An altered saved answer is rejected | A user check flips one bit in each of 3,000 copies, and recomputes their checksums |
| An owner survives damaged files, a stale duplicate and a reset; a lost majority can be replaced; rosters, `join`, quotas, masking, escaping, the query log, metrics, psql and R work as documented | The user checks |

## Method

The recorder and checker are throwaway Python scripts that share no code with the product. They use only its public
interfaces, with their own RFC 6962 hashing and decoding of root updates.

The network has 5 registry nodes, 2 coordinators, the auditor, 24 simulated owners (24 appends/s) and 6 standalone owners
that ingest CSV files, JSON Lines files and pipes in a loop. Six `vfq query --save` loops share three session files. Two
Python sessions and a proxy repeat recent statements, which exercises their proof caches. Three quarters of the statements
select the standalone owners and are compared with SQLite on the generated rows. The rest count all owners' rows and are
compared with the log. `vfq chaos record` adds 20 queries/s, which `vfq chaos check` judges.

To show that the checks can fail, the checker alters each record in 24 to 26 ways (18 up to b59fb2a), at least one for each
rule: a count off by one, a stale answer, a write without a majority. It detected all of them in each run below, except for
three [script errors](#errors-in-the-scripts). The revocation probe also runs on a key that stays enrolled. The user checks have no
such alterations.

| Setup | Faults |
| --- | --- |
| Nine VMs | Real symmetric, one-way and three-way partitions. Power loss, which drops unsynced writes and the restart mark, on one node and on all servers and owners. An old backup while the newest nodes are cut off. Kills and pauses of the leader, a coordinator and owners. A paused majority, two empty disks, flipped bits, full disks, an owner's old backup, and clock jumps of an hour on all machines, the analysts' too |
| Extended | The same, and a flood of 4,000 queries/s, a revocation while a coordinator is cut off from the registry, disaster recovery, a lossy network with slow disks, and analysts and then owners cut off. One more loop sends pairs of statements |
| Namespaces | Nine network namespaces on one machine. Partitions and full disks are real. A power loss is a kill, and there are no clock jumps, packet loss or slow disks |
| Sequential, one VM | The same, with partitions through relays, and kills instead of power loss and the three-way partition |
| Overlapping, one machine | Three sequences of 20 random faults about 1 s apart, in which at most two nodes lose data. A restart on a full disk |
| Membership, on one machine unless stated | A network from `vfq steward` and `vfq party`, with only the standalone owners. Revocations; key rotations of an analyst, owners, a coordinator, the leader, and a node while another is down; both coordinators replaced; a node replaced; a rolling restart; a majority and then everything killed |
| User checks | 74 checks (34 up to b59fb2a), most on six owners of 200,000 to 400,000 rows: 226 statements against DuckDB; three public exports; Go's log checker; 18 kills during loads in three formats; 12 kills around a watched directory; disk, upload and disclosure limits; the console's API |
| File sequences | Up to 75 sequences of overlapping or independent files. Each must give the true count or exit code 2 |

## Runs

| Commit | Setup | Seed | Answers | Acknowledged writes | Slowest resumption | Result |
| --- | --- | --- | --- | --- | --- | --- |
| da6f7d8 | Sequential | 51101 | 11,208 | 3,613 | 6.1 s | Pass |
| da6f7d8 | Overlapping | 51102 | 4,892 | 1,478 | 3.2 s | Pass |
| da6f7d8 | Membership | 51103 | 10,173 | 3,075 | 8.6 s | Findings 12, 13 |
| adcc1e2 | Nine VMs, without partitions or power loss | 52101 | 14,505 | 4,910 | 2.8 s | Pass |
| 7764801 | Nine VMs | 53101 | 19,790 | 4,696 | 12.0 s | Fail: finding 14 |
| f0161b4 | Overlapping | 54102 | 4,896 | 1,367 | 3.8 s | Pass |
| f0161b4 | Membership | 54103 | 10,653 | 2,768 | 3.1 s | Pass |
| b59fb2a | Nine VMs | 53101 | 27,770 | 6,588 | 16.0 s | Fail: finding 14 |
| b59fb2a | Overlapping | 55102 | 4,801 | 1,362 | 4.4 s | Pass |
| b59fb2a | Membership | 55103 | 11,124 | 2,523 | 1.8 s | Pass |
| c6e0d2c | Extended, namespaces on an overloaded machine | 56901 | 20,077 | 4,631 | 17.8 s | Fail: finding 14 |
| b6e351a | Nine VMs, four faults | 56904 | 4,927 | 1,325 | 5.5 s | Pass |
| 4f99f0a | Nine VMs | 53101 | 23,884 | 5,252 | 8.0 s | Pass; finding 20 |
| 4f99f0a | Extended, nine VMs | 56101 | 28,067 | 6,014 | 5.6 s | Pass |
| 4f99f0a | Membership, nine VMs | 56103 | 10,811 | 3,113 | 1.8 s | Pass |
| 4f99f0a | Overlapping | 56102 | 6,846 | 1,777 | 2.3 s | Pass |
| 4f99f0a | Extended, namespaces | 56104 | 23,612 | 5,197 | 3.3 s | Pass |
| a00b5ca | Overlapping | 57102 | 7,294 | 1,824 | 2.0 s | Pass |
| a00b5ca | Membership, namespaces | 57103 | 12,245 | 2,818 | 2.1 s | Pass |
| a00b5ca | Extended, namespaces | 57104 | 23,188 | 4,842 | 3.9 s | Pass |
| a00b5ca | Extended, nine VMs | 57101 | 22,809 | 5,017 | 6.2 s | Pass |
| a00b5ca | Membership, nine VMs | 57105 | 11,222 | 2,741 | 2.1 s | Pass |

da6f7d8 did not compile, and was built with the two files that 8475a5e added. A sequential run on f0161b4 was stopped
unchecked after two minutes, to free its VM for b59fb2a.

The second run of seed 53101 differs from the first, because the fault injection was unavailable for several minutes. It
lacks the three-way partition and the registry's old backup, and one minority partition lasted about 4 minutes. The power
loss came later, with more rows, and lasted seconds instead of 4 minutes.

The third run of seed 53101 has the same workload and every fault of the first two. Their schedules had not been kept, so
the order differs. Its power loss came at 140,000 rows for each owner, and lasted 2 s.

The VM runs of 4f99f0a lost three minutes to an interruption, and the budget then allowed only one power loss on all machines
instead of two. Run 56101 also lacks the lossy network and the cut-off analysts and owners. Only run 56904 had the lossy
network, along with a paused coordinator, a three-way partition and a power loss at 135,000 rows, of which 113,000 were initial.

In run 56101, 38% of the flood's 31,802 queries were refused as overload, and none of the other analysts' queries.

Run 57101 has the whole extended schedule, including the faults that run 56101 lacks. Service resumed 5.3 s and 6.2 s after
its two power losses on all servers and owners, at 77,000 and 127,000 rows for each owner. Of the flood's 31,953 queries,
6% were refused as overload, and none of the other analysts' queries. Processor speeds differ between VMs by up to a factor
of 2, so neither figure shows a gain over 4f99f0a. Two loads failed with an exit code other than 5, both during an owner's
restore. One exited with 1, because the injector deleted its data directory while it ran. The other exited with 2: finding 4.

A session whose proofs are all cached answered for up to 4.8 s after its key was revoked. The command line stopped at once.

| Commit | `vfq chaos` seeds, all faults | User checks | File sequences |
| --- | --- | --- | --- |
| e78a41a | | | 7 of 12 wrong, and a truncated pipe stored |
| da6f7d8 | 51201: pass | 33 of 34 | |
| 997762d | 51202, 51203: pass | | 45, none wrong |
| 7764801 | 53201, 53202: pass | 33 of 34 | 45, none wrong |
| f0161b4 | | 34 of 34 | 50, none wrong |
| b59fb2a | 55201, 55202: pass | 33 of 34 | 50, none wrong |
| 4f99f0a | 56201, 56202: pass | 74 of 74 | 75, none wrong |
| a00b5ca | 57201, 57202: pass | 74 of 74 | 75, none wrong |

Seeds that end in 202 ran one fault at a time, and the others `--concurrency 4`. The three failed user checks are explained
below. On a00b5ca, 15 sequences are refused until `--repeated-rows` decides. Six of those have no repeated record.

### Earlier rounds

These used only the command line and CSV files.

| Commit | Runs | Answers | Slowest resumption | Result |
| --- | --- | --- | --- | --- |
| 3dd91b9, 694277b | 3 | 8,198 | Never | Findings 2, 3, 4 |
| f1a2a41 | 4 | 16,610 | 9.0 s | Pass |
| 38a4ce7 | 4 | 15,640 | 19.9 s | Finding 6. One recording began before the last enrollment, so `vfq chaos check` reported 7 liveness violations before any fault |
| 9b9d10e | 3 | 10,540 | 6.8 s | Finding 8 |

`vfq chaos` with over 20 new seeds gave findings 1, 5 and 7.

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
| 8 | In run 9401, one status poll found a node's disk full 0.23 s before the recorded start of that fault. That machine's injector ran 0.30 s ahead of the recorder's | Fixed in the scripts: injectors start at one absolute time. The tolerance is unchanged |
| 9 | The proof cache is on by default, but was off in every fault test | Fixed: f58371e |
| 10 | Rows counted twice, with exit code 0: a month out of a loaded year, a sliding window ordered by patient, the union of small daily files, and a file with one column fewer | Fixed: 1a3578f, 7454367. Since 25ea4ba, identifiers are compared too. Without them, a few scattered repetitions among common values still count twice |
| 11 | A pipe that ended inside its last value stored 46 for 468.89, and the complete retry was refused | Fixed: 1a3578f |
| 12 | An owner replayed up to 1,300 small appends at a restart. Six owners of 2,200 rows needed 8.6 s | Fixed: 65dcd95. 3.1 s at f0161b4 |
| 13 | A new coordinator reported ready before owners had dialed it. Revoking the old one at once excluded healthy owners for 0.2 s | Fixed: 547d011 |
| 14 | After power loss, 24 busy owners on 4 cores needed 12.0 s to answer, and `vfq chaos check` reported 26 liveness violations. Each restored its last 15 s of versions before it served any. The first guess, that finding 15 was the cause, was wrong: in a local comparison, default options were slower, at 10.8 to 11.8 s against 7.6 s | Fixed: 8950034 replays all appends in one traversal, and the repeat took 8.0 s. The margin is small: another VM took 5.6 s with as many rows. The first fix had failed. b59fb2a serves the newest versions first, which cut that local restart to 5.3 to 6.2 s. But the repeat on nine VMs took 16.0 s, with 90 violations. It had an estimated 125,000 rows for each owner instead of 70,000, and the longer replays of 225d3b4, so the two runs are not comparable. The registry needed 1.5 s and the small standalone owners 3.0 s |
| 15 | After the unit of the replay cost changed, owners under `vfq chaos` wrote a snapshot at nearly every version, so crashes rarely met a replay | Fixed: 225d3b4 |
| 16 | After a failed attempt, `vfq owner watch` loads a later file first. A reload after a restore needs that order, and only the log of `watch` has it | The wrong order is refused, and the logged order restored the exact totals. Keep that log |
| 17 | With 200 threads on one Python session, 3 of 600 queries failed for lack of a fresh checkpoint, on a healthy network. Callers timed out in the queue for the sync lock | Fixed: ecd7a62. It occurred in one of three runs before, and in neither run since |
| 18 | After an export gained a mapped column, a repeated record counted twice despite its `claim_id`. A growing export of very few rows was refused | Fixed: ff1ac3e. Under a new name, such a small export is still refused, as documented |
| 19 | A burst of requests that exceeded half of the query log's limit was not logged | Fixed: bdaa506. No check covers it |
| 20 | One load exited with 1 instead of 5, because its owner was killed while it connected. Nothing was stored. Found by reading the record, since no rule covers a load's exit code | Fixed: a00b5ca. The race was not reproduced |

### Errors in the scripts

- In run 51103 the checker looked up signers under the wrong names, which also hid one alteration. With the right names,
  all 6,911 recorded checkpoints have three valid signatures.
- In runs 51103 and 54103, one alteration went undetected. It was placed at the boundary between two checked intervals, and has been moved.
- The check that a code set is learned failed twice: after the script had used up the quota for background views, and when
  it counted the bytes of the first answer's cross-check. Later answers took 1.2 kB instead of 27 kB.
- On b59fb2a the script reloaded files in the order of their names: finding 16.
- In the second run of 53101, both checkers first ran before the owners' records had been copied, and failed. The same
  record was checked again once it was complete.
- In run 56904, the alterations did not finish, because one needs a fault that this short run lacks.
- In a rehearsal, the process that fills a disk outlived its fault and filled the disk again. It is now killed first.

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
| c883e7d | Ties each write to its process, for finding 7 | Accepted. The only new excuse is the recorded kill of the write's own process before its deadline. A duplicate's start or acknowledgment no longer counts for the original. Tests show both |
| b81f0e9 | Turns the proof cache off in `vfq chaos` and the audit tests | The same checks, but not on the default path. f58371e adds a session with the cache to `vfq chaos` |
| 792d2d6 | Changes the unit of the replay cost, and so the workload, without touching a test | Less strict, and missed in the review of diffs. Restored in 225d3b4, which is accepted |
| 688d219, 7bb1a8e, bed6642 | Tests follow the new grace period, shedding by queueing time, and the removed hedge backoff | Accepted: they follow deliberate changes of the product |
| f0e5233 | The upload limit test expects over 0 bytes before the refusal, instead of over 500 | Slightly less strict. 9d5a5d0 replaces it with a stricter bound |
| 8950034 | Excuses any missing superseded version after 10 s, even before a restart | Less strict. a2d87b9 excuses only an unknown version after its documented retention |
| d53164c | A benchmark test turns the client's concurrency limit off | Less strict. Accepted, since `vfq chaos` keeps the limit |
| 7ad5893 | The DuckDB comparison allows a sync 600 s instead of 10 | Less strict, and probably hid finding 17 |
| 25ea4ba | Other file sizes and fewer seeds in the tests of repeated rows | Less strict. Restored in ff1ac3e. The tests now allow 5% of independent files to be refused, and need two repeated rows among 20,000 |
| a6fc5df, 68ad6ae | Tests repeat a request after an overload refusal or a timeout | Accepted: the results are checked as before |
| 1dd7f59, da37761, 945aed7, 4f27994, 5a48f2a | Remove races, or follow deliberate changes of the product | Accepted |
| d3b1d93 | The coordinator's relay tests ask with the priority `DefaultRule` instead of `Save`, which got a longer deadline | Less strict: no test covered that deadline. Restored. The test of slow owners now runs with both, and a unit test checks both deadlines exactly. Both new tests fail if `Save` has no deadline |
| d3b1d93 | The audit tests fetch row proofs with the untimed priority `Background` instead of `Save` | Slightly less strict: a coordinator that gave up on an honest owner went unnoticed there. Restored |
| 08baee7 | Every query of `vfq chaos` uses the default proof rule, which replaces the session that always asked for proofs. Five more faults and the check of P3a. The value check accepts an injected lie of an unproved owner | Stricter. Limits, rates and seeds are unchanged, though a seed now yields other queries. The exception applies only to the new faults, and P3a bounds it |
| acf4dd1 | Removes the test of the retry margin along with the margin, and tests the shared wait for late owners | Accepted: follows a deliberate change of the product |
| 7124cb0 | A lie that drops its row must be found by default, instead of only in a proved answer | Stricter |
| 79ae923 | Tests of rounds read other analysts' scans as an auditor | As strict. A new test checks that an analyst cannot |
| e042772 | Tests of cheating provers use a pool of one thread | As strict: their hook must see every task |

## Not covered

Every required fault has a test, but these are outside `vfq chaos`, and so not tested by it under load:

- 4,000 owners reconnecting at once, and endless replies: coordinator tests only.
- One view committed twice: a verifier test only.
- The loss of unsynced writes, and a wrong clock on a client: simulations, unit tests and the runs above.
- Revocation, rotation, node replacement and standalone owners: their own tests and the runs above.

The checks up to a00b5ca did not cover:

- Finding 14's seed, 53101, after 4f99f0a, or more than about 11 s of a lossy network on a00b5ca.
- Faults with more than 30 owners, apart from offline ones among 200. So it says nothing about the targets at 4,000 owners,
  and it repeats no benchmark figure.
- The thresholds of load shedding, most limits of the protocol and the registry, and the group limit.
- A real suspend, the console in a browser, the systemd units, and the audit's detection of false views.
- Independent dishonest owners and coordinators. Those runs use the product's own injector and checker.
- The product's test suite, the 10,000 statements against DuckDB, the 10,000 simulation seeds and the fuzzers, which were
  not rerun.

On VMs, the end of a partition is recorded up to 1 s late, so those resumption times are that much too short. The slowest is 3.9 s.

## Histories of `6e9a8eb`

The checker of the reproductions fails on `1427fc7` for three assumptions that fixes have outdated: a proxy on another address than
loopback, a session that continues after both copies of its checkpoint are damaged, and a reset owner that counts with no rows. A
model tester corrected them and added rotations, revocations and slow links. A second one found that version weaker in six places and
repaired it. A third accepted the result as at least as strict, apart from one inherited gap that rotations widen: any later rotation
excuses an unanswered challenge.

With `--strict`, the seeds 95001 to 95003 passed at their first run: 62 faults of 43 kinds, 5,484 results and 4,376 confirmed loads.
Two shorter runs added 13 kinds. Ten kinds did not run on this commit, and the Python clients were those of `1427fc7`.
