# Root summaries, and the analyst's cost outside results

## Problem

At peak load a session queries every 2.7 s, and 189 of 4,000 roots change meanwhile. An answer may take 10 ms of CPU in all, and
its sync alone took 5 ms. Planning took up to 7 ms more, and a table of 892,272 groups took so long that its checkpoint expired.

```sh
cargo run --release -p vfq-verify --example state_sync
```

The example gives each update to 31 sessions, so no state is cached, and prints the median thread CPU time. All figures are from a
shared 32-core VM with a load average of 55 to 125, without link-time optimization. One binary varied by a factor of two, so the
builds of a table ran at the same time. Runs one after the other once showed the third step below as a loss.

## Sync

| Change, each added to the one before | Bytes | Coordinator, µs | Client, ms, three runs |
| --- | --- | --- | --- |
| Start: signed roots of format 4 | 36,031 | 101 to 125 | 5.0 to 5.1 |
| The row commits to a summary, and the client checks no root signature | 9,955 | 59 to 71 | 1.8 to 2.0 |
| A table boxes its rows, so a node takes 2 cache lines | 9,955 | 45 to 61 | 1.5 to 1.9 |
| Siblings are read before their references are counted, and each level is hashed in SIMD lanes | 9,955 | 30 to 52 | 0.9 to 1.4 |

A changed root takes 45 bytes instead of 183. The example's roots have one segment and no load history, so real ones are larger.
At a lower load, the last build took 1.0 ms against 4.6 to 5.4. **The aim of 0.5 ms is missed.** The checkpoint's signatures take
0.2 ms, and the rest of the profile is flat: no function has 7%. It is mostly cache misses in copying 189 records and about 150
branches. A flat array that is updated in place would avoid them, but running queries hold earlier states. A copy of the state for
a query only counts references, apart from one array of 64 bytes for each owner, which each sync copies.

| A cold process | Before | After |
| --- | --- | --- |
| The first sync | 1.31 MB, 140 ms | 0.80 MB, 54 ms, mostly the steward's 4,000 signatures |
| Restoring the session file | 20 ms | 15 ms |
| Catching up with 30 s | 388 kB, 35 ms | 98 kB, 5.5 ms |

Each process still writes the session file once. Skipping that would save 4 ms of encoding and a write, but the next process would
then catch up with more roots, for up to 11 ms (extrapolated).

## Where the signed root comes from

| Option | Result |
| --- | --- |
| Keep sending roots, and only skip their signatures | It would save most of the CPU time without a new format, but none of the 26 kB. Not built |
| Add the row commitment to the summary | 32 more bytes for each root, and only the registry would vouch for the value that row proofs are checked against. Not built |
| The owner returns its root with a proof | Its history would have to hold signed roots, and an owner that was restored from a backup has none. Not built |
| The coordinator attaches it, from its state or from the log | Chosen. A request names the root's log index, so a save still works a day later. The coordinator also passes a replaced root to the owner, which removed a retry from the client |

The row no longer commits to the root's signature, since the analyst would need those 64 bytes. So a node could replace a signature
in a snapshot without changing the state root, and receivers of snapshots now verify all of them.

A record says itself which form its row has. The catalog's format version could not: evidence holds only the catalog's root.

## Planning and binding

A statement is planned once and bound twice. Two runs each, in ms, at a load average of about 100:

| Statement | Before | After | Cause |
| --- | --- | --- | --- |
| No owner column | 1.4, 1.9 | 0.9, 1.0 | Planning decomposed the query twice, and coverage visited every owner's record |
| Three owners | 2.9, 3.8 | 0.9, 1.0 | Each pass built a set of all identifiers to check the literals |
| By region | 5.6, 6.6 | 1.2, 1.3 | Each owner's keys were computed, although owners have a few pairs of a kind and a region |
| By owner | 12.0, 13.8 | 7.2, 8.1 | Ordered maps. Each owner's key is still allocated three times |

## Many groups

Five scans of up to 892,272 groups, with `ORDER BY` and `LIMIT 10`. A third of the profile was the evaluation itself, which looked
up each group of each scan in ordered maps, and 28% was page faults. It now merges the sorted scans, computes a group's result keys once,
selects the returned rows before it sorts them, and copies no totals. From 65,536 groups on it uses up to 8 threads.

| Build | Load average | Client's CPU for an attempt | Outcome |
| --- | --- | --- | --- |
| Release | 55 | 15 s | Refused, because the table took 11.2 s |
| Sorting and threads in the evaluation | 173 | 12 s | Three attempts expired |
| Also each scan's summary on its own thread | 55 | 9 s | Answered in 9.3 s, in one round |

The first guess was that the evaluation was the whole cost. But adding up cells and ordering each scan's groups took as long, and
adding up is still serial. So the statement fits only narrowly, and a slower or busier machine still refuses it. An answer's reported
CPU time omits those other threads.
