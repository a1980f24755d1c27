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

## The consensus thread, on one machine

The VMs varied too much to tell whether the larger roots had cost capacity. These runs used one otherwise idle 32-core AMD
EPYC machine: five nodes pinned to 4 cores each, the load to 8, loopback and one shared disk. Each run was
`registry_benchmark load --seconds 8 40000`. The builds of a series alternated, three runs each; compare only within a
series. The tag `baseline` ran under today's load generator.

| Series | Build | Completed a second: median (range) | Leader's consensus thread, CPU for each write |
| --- | --- | --- | --- |
| 1 | `baseline` | 27,400 (25,200 to 29,200) | 28.5 µs |
| 1 | `c6e0d2c`, with the larger roots | 25,200 (24,000 to 26,300) | 29.3 µs |
| 2 | `2ee36a8`, with the same registry as `c6e0d2c` | 27,400 (26,400 to 28,000) | 27.7 µs |
| 2 | A alone: reuse the stored digest of the previous root | 27,800 (24,500 to 28,800) | 25.7 µs |
| 2 | B alone: allocate the buffers of batches and entries once | 27,500 (27,100 to 28,700) | 26.7 µs |
| 2 | C alone: build receipts on another thread | 26,200 (26,100 to 27,100) | 25.2 µs |
| 2 | A, B and C | 28,700 (27,900 to 29,200) | 21.8 µs |
| 3 | `baseline` | 28,400 (28,000 to 30,500) | 27.8 µs |
| 3 | `16cfe05`: A and B, which were kept | 28,500 (27,700 to 29,000) | 24.5 µs |

So capacity had fallen by about 8%, and now equals that of `baseline`. A and B each save CPU, but neither changes the rate
by more than the noise.

Without a real network, the consensus thread is the limit. In series 1 the leader's ran 76 to 82% of the time, and waited
for the disk 10 to 13%. A profile on a loaded machine, with the data on tmpfs, divided its CPU time as follows.

| Work | Share |
| --- | --- |
| Hashing roots and state rows. Each root was hashed twice | 14% |
| The row log's consistency proof | 14% |
| Appending to the archive | 13% |
| Receipts | 10% |
| Decoding the write, and encoding it again as a leaf | 13% |
| Compaction | 6% |
| Growing buffers, within these and other steps | 6% |

I tried C a second time, because its first trial was within the noise. It again gained nothing by itself, and was removed
(commit `0b03bb5` has it). The cause is not established: followers apply the same batches before they sign, and C does not
help them. Compressing batches was not tried. Real updates are hashes and signatures, and only the benchmark's owners share
their proofs, so the gain would have been false.

None of this reduces the leader's bytes, which remain the estimated limit on small VMs.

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
