# Certifiers

## The problem

Owners, certifiers and the registry must agree on what each certificate proves, although owners do not follow the log, coordinators can lose or alter
what they send, and any certifier can lose its disk. The [manual](../docs/certifiers.md) has the result.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whose period? | One log range for all owners, from the registry clock. An attestation is then a range and a set of owners | A range for each owner. It spreads the load, but needs a position for each owner and certifier in the state. The price of one range is a burst: certifiers need about twice the mean cores to finish within five minutes (estimated) |
| By round or by entry? | By round. A period closes up to 10 s late | By entry index. The roots at a round just before the boundary would need the previous period's log |
| What does the owner prove? | Exactly one certifier's listing. Equal listings share a proof | The union of all listings, with an upload of digests and missing replies. One dishonest certifier could then inflate the statement that the honest ones wait for |
| When does a certifier verify replies? | At the close, from files of raw records. A restart, a wiped disk and normal operation share that code, and an open period costs only appends | On arrival. It saves the time of the close, and needs a second path for recovery |
| Who proves old attestations? | Registry nodes, from the archive, with an index in the ledger | Coordinators or certifiers, which lose their part of the log at a restart or with a disk |
| Where is the ledger? | Outside the state root, under the admission digest | In owners' records. Each would be sent to every session twice a period |
| How are uncovered results sampled? | In the listing, by the log's root at the close. A missing proof makes the owner overdue | As `vfq audit` does, through a session. Without challenges, a liar would just withhold that proof. The price is that a sampled liar is overdue after three periods instead of suspended at once |

## Wrong first versions

- Exceptions were plain log ranges. Above the limit they must be merged, so one coordinator's alternating junk entries would have excepted every other's. They now name the coordinator.
- "Fewer than three attestations" made an owner overdue. With three certifiers, one could then exclude it. The rule is now a majority of its certifiers.
- One partial upload for each owner let a coordinator restart it for ever, by replaying the signed first part. There is one for each coordinator.
- A fallback stood down at any three attestations, so one that excepts everything would have blocked every answer. It now needs three equal ones.
- A coordinator could have sent an entry to one certifier after the others had asked for it, and so made owners prove several listings. A certifier now ends a period's feed before it answers peers.
  A coordinator that colludes with a certifier can still do this.

## Challenges

They were the only penalty for a withheld row proof. A false covered result now makes its owner overdue without any, and samples reach the rest.
Their removal ended three known issues. In a network without certifiers, an owner that withholds proofs is only excluded from each answer that needs one, and reported by `vfq audit`.

## Measurements

One run each, with a development build on a loaded machine, 12 owners and five certifiers.

- With two appends a second and no queries, a certifier used about 1% of a core and 55 MB. After it had verified certificates, it used 298 MB.
- With `--period 20 --certified-share 0.75 --hidden-rows 3:1`, and one certifier paused for 20 s, the eight honest owners that prove were certified.
  The three waived owners were still active after the deadline. A fraud proof suspended owner 3.

Not tested: separate hosts and the systemd unit. A [review](certifiers-review.md) tried eviction and a new epoch.

### 4,000 owners on one machine

Release builds on 32 cores, 60,000 to 180,000 rows for each owner, and the realistic workload at 80 queries/s.

| Condition | p50 |
| --- | --- |
| The first run after the start, in which the VM's host stole 31 s of CPU time | 319 ms |
| Later runs, certifiers paused | 235 and 234 ms |
| Later runs, certifiers running | 249 and 252 ms |
| `--period 130`, while certifiers close on two threads each | 0.4 to 0.7 s, and 4 s in one interval of 6 s |
| The same run, once up to 64 threads of the owners prove | 1.1 to 2.2 s, with 10% to 70% unanswered in each interval |

- The feed costs the coordinators 7% more CPU time, nearly all in the kernel. One run in which 6.6 GB were written back had no higher p50 than one with 0.8 GB.
  That was taken to clear the registry's `fsync`, wrongly: [writeback does delay it](certification-under-load.md#the-feed), in bursts that a run's p50 hides.
- With larger owners, one first run had 437 ms against 277 ms without certifiers. The first use of the VM's memory for the feed's page cache may explain it. That is not established.
- Niceness does not protect the servers. Each process has its own session, and Linux's autogroups share the CPU equally among sessions.
  With all cores, closing had a p50 of 2.3 s for 10 s, with larger owners. One certificate took roughly 3 s of CPU time.
