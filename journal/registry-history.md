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

The cost is that a ready node no longer implies a copy of the history. `missing_block_count` shows the difference.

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
