# The registry on separate machines

## Problem

The targets are a p99 of 250 ms from root update to checkpoint, 20,000 writes/s, a write gap of at most 1 s when the
leader dies, and memory and restart time that do not grow with the log. They had been measured only on one machine.

Unless stated otherwise, each of five nodes had a 4-core AMD EPYC VM, and the load generator one of 8 cores. The VMs
shared their hosts: one build reached 9,500 and 21,800 writes/s five minutes apart, with 13% steal time on the leader in
the first run. Differences in capacity below 25% therefore mean nothing here.

## Roofline

| Resource | For each write | Limit |
| --- | --- | --- |
| Waiting for a seal | Up to 100 ms | A p99 of 100 ms, plus the round trips |
| Consensus thread | 34 µs, from 78% of a core at 23,000/s. BLAKE3 is the largest part, at a quarter or less | About 29,000/s |
| The leader's CPU | 80 µs, from 1.9 cores at 24,000/s | 50,000/s on 4 cores, less the VM's network tunnel |
| The leader's network | Estimated 8.5 kB: 1.45 kB in, four copies out, and a receipt of 1.2 kB | 22,000 to 29,000/s, if the 190 to 250 MB/s measured into such a VM holds for both directions together |

In one profile at saturation, the leader's consensus thread was 52% busy while 1.1 MB waited in each of three sockets to
followers. Updates without a consistency proof, which are half the size, ran at 25,000/s with a p99 of 185 ms. So the
leader's network is the nearest limit, and the consensus thread is close behind.

## Stalls and capacity

With 10,000 owners, receipts stopped for up to 340 ms at a time. Compaction copied a 9 MB snapshot through four new
buffers, and on these VMs the first touch of memory costs up to 4 ms a megabyte. One run of each:

| 10,000 owners | p99 at 5,000/s | p99 at 20,000/s | Completed of 30,000/s | Kept |
| --- | --- | --- | --- | --- |
| Baseline | 348 ms | 439 ms | 22,400 | |
| `MIMALLOC_PURGE_DELAY=-1` | 261 ms | 246 ms | 21,800 | No: it never returns memory |
| One reused buffer, and a scrub in parts of 512 KiB. The build also had changes to the state's hashing | 286 ms | 242 ms | 24,300 | Yes |

A compaction still blocks for about 150 ms at 10,000 owners: 70 ms to encode, 42 ms to write, and the rest to sync and
rename. At 70 writes/s it happens every three minutes.

Alternating runs, three of each:

| Comparison | Measure | Without | With |
| --- | --- | --- | --- |
| That build against the baseline, 4,000 owners | p99 at 5,000/s | 206, 217, 229 ms | 184, 238, 196 ms |
| | Highest rate | 21,200, 19,200, 18,600 | 19,600, 9,500, 21,800 |
| Receipts built on another thread, 10,000 owners (not kept) | Completed of 30,000/s | 18,600, 22,800, 21,600 | 24,100, 19,300, 17,300 |

**Capacity does not reliably meet its target.** A root has since grown by 160 bytes. The last build completed 19,300,
19,300 and 14,400 of 24,000/s with 4,000 owners, each of which has one write in progress. With all five nodes and the load
on the 8-core VM, it completed 15,600 and 17,400. I expected the consensus thread to be the limit, and moving work off it
gained nothing measurable. The next step would be to let two followers relay entries to the other two, which would cut the
leader's bytes by a third (estimate). It was not built: the peak load is 70 writes/s.

## Twenty million entries

Four rounds of 5 million updates without consistency proofs, so that the log fit the disk (14 GB). Between rounds, at 70
writes/s, one follower was killed several times.

| Entries | p99 at 70/s | Restart to serving | Memory after a restart | Mean memory in the round before: leader; followers |
| --- | --- | --- | --- | --- |
| 4,000 | 120 ms | 0.25 to 0.32 s | 52 to 56 MiB | |
| 5 million | 112 ms | 0.35 to 0.90 s | 51 to 77 MiB | 208; 145 to 158 MiB |
| 10 million | 111 ms | 0.31 to 0.90 s | 52 to 80 MiB | 205; 152 to 157 MiB |
| 15 million | 117 ms | 0.32 to 0.39 s | 50 to 62 MiB | 218; 154 to 163 MiB |
| 20 million | 109 ms | 0.30 to 0.43 s | 56 to 61 MiB | 218; 163 to 164 MiB |

A restart that coincided with 25,000 writes/s took 3 s, and one without any load 0.9 s, since the node waits for the next
checkpoint. The page cache was warm. Nodes that never restarted grew by 4 to 12% from the first round to the last, and
none exceeded 250 MiB.

## An election storm

In a full-size run with 28 coordinators and one-core registry nodes, a killed leader was replaced in 0.25 s. But eight
leaders in a row then lost their quorum, and analysts had no fresh checkpoint for 25 s. The benchmark above, which has
no coordinators, never showed this. Three mechanisms feed each other:

1. Every pending write polled all nodes each 50 ms. The nodes counted 570,000 `NotLeader` replies. Now one request of each
   client searches, and the others wait for it.
2. A coordinator without a checkpoint follows one more node, and each new feed began with a snapshot of about 4 MB. Now a
   feed resumes from the coordinator's checkpoint.
3. On one core, one thread served both clients and peers, so heartbeats waited behind that work. Now peers have their own.

The first is measured. The other two come from reading the code, and the three changes were measured only together. The
test had five one-core nodes, and 28 coordinators and 4,000 small owners at 300 writes/s on one saturated 7-core VM. Each
figure is the longest time without a checkpoint at four of the coordinators.

| Fault | Before | After |
| --- | --- | --- |
| The leader is killed | 0.40, 0.43, 0.46, 1.52, 1.58, 1.69 s | 0.18, 0.20 s |
| The leader is killed, and the others pause for 2 s | 3.08, 3.96 s, with one extra election | 2.60, 3.14 s |

That test did not reproduce the 25 s, perhaps because its coordinators lacked the CPU to overload the nodes.
[Two later kills at full size](peak-load.md#what-only-the-full-size-showed) failed no query.
