# Registry recovery

## Problem

Raft assumes that a node remembers what it acknowledged. A restored backup, an empty disk or a flipped bit breaks that,
and a node cannot see from an old disk that it is old. The simulation shows the consequence: with recovery disabled (the
harness forges a matching restart mark at every start), 41 of 500 seeds fork the log or lose a signed checkpoint.

## Decisions

Only the chosen options were built. The others were rejected by the arguments given here, except where a mutation below
measures them.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When has a node caught up? | When the others commit its nonce | Copying any active peer's log: 195 of 500 seeds fail. A log entry also defeats a candidate that holds the node's forgotten vote, since the majority that has the entry refuses that candidate's shorter log |
| How does it get the log? | Outside Raft: a snapshot, the later entries and the missing blocks. The Raft instance is created afterwards | Running Raft as a silent follower. The leader sends nothing more without acknowledgments, and the library panics when a heartbeat's commit index is beyond the follower's log |
| Who coordinates when all nodes recover? | Nobody. Each node polls all others and decides alone | A recovery leader, which needs an election among nodes that may not vote |
| What is the mark? | Term, vote and last entry id. It must equal the state after the last record or the one before | "The disk is at least the mark": a follower's last entry id can decrease when a new leader truncates its log, so an old backup can pass. A mark named after the data directory's path: moving the directory and back revives an old mark |
| How is a node replaced? | The new key takes the old index, and recovers as an empty disk | Raft membership changes. Recovery would have to agree on the configuration of nodes that may have forgotten it. The price is a fixed node count |
| How does the new key set arrive? | The new node presents it, and the leader logs it | A steward's write, which needs a majority and so cannot replace a lost majority |
| What follows a failed write? | The node drops its memory, reloads, and rewrites its write-ahead log | Retrying the write: after a failed sync, the page cache can hold data that the disk lacks |
| How are abandoned nodes fenced? | Disaster recovery raises the high 32 bits of the term, and a node that sees this recovers | A plain higher term. A returning follower with a higher commit index acknowledges the new leader's appends without comparing them |

## Gaps in the first design

- **Two rounds.** One report from every node is not enough. Let an entry be on X, A and B. X loses its disk and hears from
  C and D. A loses its disk, reports nothing, and recovers from B. B then does the same. X has now heard from everyone and
  lacks the entry, though at most two nodes were ever without their data. So X needs two rounds in which no node restarted.
- **Known loss needs an operator.** Under "adopt the most up-to-date log", a single node with a flipped bit in its snapshot
  would silently restart the history from the genesis. Reports therefore say what a mark or a checksum shows to be lost.
- **The write-ahead log is scrubbed too.** Otherwise flips on three nodes, hours apart, surface together at the next power loss.

## Simulation

Seeds 0 to 9,999 pass, in 20.5 CPU-minutes. Half have 5 nodes, three eighths have 3, and the rest have 1. Together they
contain 1,967,370 confirmed writes, 21,193 old or empty disks, 6,468 flipped bits, 5,622 replacements, 4,394 disaster
recoveries and 4,611 snapshots sent after compaction.

The first run of 4,000 seeds already passed, which said little until the checkers were shown to fail. Each row is one
deliberate bug, on seeds 0 to 499.

| Mutation | Failing seeds | Most common report |
| --- | --- | --- |
| Appends are not written | 428 | A confirmed root is gone; fork |
| The archive is not synced before compaction | 217 | No service; no repair |
| The nonce need not commit | 195 | A confirmed root is gone; two leaders in a term |
| Block checksums are ignored | 87 | Verification fails |
| All-node recovery keeps the node's own log | 47 | No service; a confirmed root is gone; fork |
| One round instead of two | 0 | |
| The vote is cleared on adoption | 0 | |
| A lost snapshot is not sent again | 0 | |

Random faults did not reach the last three. The first of them had a unit test; the other two were covered by nothing, and
now have scripted scenarios that fail under the mutation.

## What the simulation missed

It ends at the node's ports. Following the replacement procedure with real processes showed that coordinators pinned the
old key, so all queries failed as soon as the replacement became leader. Coordinators now also accept the keys of the
logged key set.

It also does not model a torn write inside an archive block, or two live processes with one node index.
