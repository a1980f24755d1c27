# A long log

## Problem

A node copied every block of the archive before it left recovery or acknowledged a snapshot. At the projected 20 TB a
year, an empty node would not vote for a day. One lost block made that wait endless: with the tile file of the only
current node truncated, five nodes waited for each other, and none reported a problem.

## Decisions

Only the chosen options were built. The others were rejected by the arguments given here.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When does a node vote? | Once it has a snapshot. The snapshot holds the incomplete tile of each level, which suffices for the receipts of new writes | After the newest blocks: that keeps a wait that a lost block can make endless |
| What of entries that it had acknowledged but not applied? | It applies them to the disk before it discards them, and counts the blocks as unconfirmed | Dropping them: after a power loss on all nodes, one disk could hold the only copy of confirmed entries |
| How does it know what it lacks? | A file of ranges, written before the snapshot | Holes that fail their checksum: finding them takes a scrub, and a block of an abandoned history passes. Erasing such blocks first destroys what may be the only copy |
| What if no peer has a block? | Recompute it, or confirm a copy by the Merkle tree | Asking an operator to copy files |
| How is a silent wait excluded? | One timer: 10 s without a checkpoint is a problem, and the simulation checks that after every step | A detector for each cause, which is how this wait was missed |
| Where do old entries go? | Whole files move, and symbolic links stay | A second directory in the configuration: it needs a restart, and an unmounted directory looks like lost files |

The cost is that a ready node no longer implies a copy of the history. That [was a bug](bugs/wiped-node-is-ready.md).

## Measurements

`registry_benchmark load --seconds 180 8000` wrote a log of 1.52 million entries and 2.2 GB, for 4,000 owners. That is
six hours at 70 updates a second. The build was the development profile, on one 32-core machine whose load average was
near 70. Three of five nodes ran, and a fourth started on an empty directory while 70 writes a second continued. As soon
as it served, one of the three was paused, so every later write needed its acknowledgment and signature.

| Three runs | Result |
| --- | --- |
| Start to serving a checkpoint | 0.49 to 1.15 s |
| Start to holding every block, which is what a node used to wait for | 22 to 40 s |
| Write to receipt, p99 of each 10 s | 111 ms before; 135 to 180 ms in nine periods; 1.2 s in the last, whose cause was not found |
| `vfq registry archive`, for 1 GiB on the same disk | 2.1 s; 1.3 s on a second node, which only compares |

A monitor then replayed the whole log through the link in 148 s. With the cold directory renamed, it continued from its
state file, and tiles were still served. A new monitor got 503 for the first bundle, as documented.

Simulation seeds 0 to 2,999 pass. Scripted scenarios remove each subset of the only current node's block files.

A node with a short log still [waited for a lost tile](bugs/lost-tile-blocks-recovery.md) after this change.

## Bounding the disk

`archive` first left tiles and offsets local, so that no proof depended on cold storage. At 40 bytes a leaf and 300 to 1,700 leaves a second,
they add 0.4 to 2 TB a year. It now keeps the same number of files of every stream, as a coordinator's copy does.

| Option | Why, or why not |
| --- | --- |
| The same number of files of each stream | Chosen. Tiles then outlast their entries several times, so a session that was idle for weeks needs no cold storage |
| Move a tile with its entries | A third of the disk, but a session would need cold storage after 2 to 6 days |
| Delete old tiles, and compute them from the entries | A proof would still need the offsets, and read 256 cold entries instead of one block |

A wiped node has neither the old tiles nor the old offsets by which to check a cold file. So the command reads all files that the node lacks from the
cold directory, and checks each up to the partial tiles of the node's signed snapshot. The scrubber skips cold tiles, and consistency proofs have left the
threads of the server, because cold storage may block. The consensus thread [no longer reads it](bugs/cold-storage-blocks-consensus.md).

## Growth

Both runs used a release build of `59dbe569`, and summed the stored entries by kind.

| Run | Entry | Count | Mean bytes |
| --- | --- | --- | --- |
| 12 owners of 1 to 5 million rows, for 3,300 appends each. That is two days of an owner at peak load. `--period 6` lets every twelfth root retract | Root without a merge | 30,569 | 961 |
| | Root with a merge of under 30 kB | 1,024 | 21,108 |
| | Root with a larger merge | 115 | 91,728 |
| | **All roots** | 31,708 | **1,941** |
| 4,000 owners, 1.5% of them down, 8 coordinators and 20 queries a second, on a saturated machine | A coordinator's entry | 9,562 | 186 |
| | Seal, with 6 nonce roots on average. With one, it has 90 bytes | 2,880 | 273 |
| | Round | 583 | 37 |

The mean of a root was 1.45 kB after 100 s, and no longer rose after 10 minutes. The run had no compaction. A lane at full size has 16 to 60 entries, and there are 10 to 25
lanes a second. So the log grows by 16 to 45 GB a day, and **the target of 20 GB holds only up to about 300 entries a second.**

Nothing was removed, because no small change comes near the target. The gains are calculated.

| Option, not built | Gain | Why not |
| --- | --- | --- |
| Omit the manifest's digest from a logged entry, since the round has it | 14% of the entries | Every verifier would have to restore it before it checks the signature |
| Omit a root's key, base and previous digest, which the state has | 5% of the roots | Nodes and monitors verify a root without the current state |
| Merge half as often | 11% of the roots | Unsorted segments slow every row proof |
| Compress cold files | 9% with gzip, measured on the second run | Hashes and signatures do not compress |

The number of entries matters most, and that follows from how late owners are.

## Fetching and replaying in parallel

A node had one request of 2 MiB outstanding, and synced each response before the next request. It now has up to eight, to different peers, and syncs once after
sending. Each further request needs all earlier ones to have taken under 200 ms at the full size, so a slow link, on which they would delay Raft, still gets one.
The two changes were not measured apart.

A node started empty beside three others with 805,000 leaves, or 1.17 GB, on one disk. A proxy delayed its messages. These are release builds, in two runs each, while
other work kept the load average of the 32 cores near 150.

| | `59dbe569` | Now |
| --- | --- | --- |
| Start to its first signed checkpoint | 1.05 to 1.32 s | 1.10 to 1.28 s |
| Start to holding every block | 11.1 and 12.2 s | 6.6 and 9.3 s |
| The same with a round trip of 40 ms | 40.2 and 40.5 s | 8.6 and 9.2 s |

Voting early loses no entry that waiting would have kept, because the node erases nothing. The risk is an operator who takes a ready node for a copy. So the steward
neither removes nor moves a node until a majority of the others has stopped fetching.

The monitor's threads download up to 64 bundles ahead, and verify their signatures and row transitions in an earlier state. The replay skips only those checks, and only
if it has decoded the same entry and has the same key. Single runs, under the same load:

| Log | `59dbe569` | Now | CPU time: total; the replay's thread |
| --- | --- | --- | --- |
| The first run above: 57,000 leaves | 33.6 s | 6.2 s | 22.6 s; 0.9 s |
| The second: 31,000 leaves | 1.8 s | 1.0 s | 1.1 s; 0.6 s, with the genesis |
| 805,000 leaves without row transitions | 74.6 s | 29.6 s | 43.9 s |

Applying an entry stays sequential, at about 15 µs: hashing the state's rows, and the unions of sets of owners. That is 2 to 9 days for a year at peak load, on any number
of cores. Replaying ranges in parallel would need a signed state at the start of each, which no node retains.
