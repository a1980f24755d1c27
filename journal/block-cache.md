# The owner's cost of a lane, and a cache of freed blocks

## Problem

At full size, the owners' link threads used 15 to 25% of their machines. Their top symbol was the allocator's `mi_page_malloc_zero`, with 7% of their samples, and the allocator had 11% in all.
The slowest owner of a median lane evaluated it for 31 ms.

## Where the time goes

168 owners of 100,000 to 300,000 rows, on 12 cores of a busy Xeon VM, with the realistic workload apart from its rankings. Each owner's link thread used 5.1 ms a second at 60 statements a second,
and 8.8 at 300. Its query log used 0.5 and 0.6. So a lane's fixed cost is roughly 0.1 to 0.15 ms.

| Share of the link threads | 60 a second | 300 a second |
| --- | --- | --- |
| The signature | 19% | |
| The kernel | 17% | |
| The index, and encoding its cells | | 43% |
| The disclosure limits | | 7% |
| Decoding scans | | 7% |
| The allocator | | 7%, with no caller above 0.5% |

**The slow evaluations follow machines.** Of 111,724 evaluations at full size, 535 took over 10 ms. Three of 48 machines had 44% of those, and no owner had more than five.
That fits the time that hosts take from VMs, so moving scans off the link threads would only add wake-ups.

**The last release was hardly faster.** Beside each other at 60 statements a second, the link threads of `42ba8e10` used 3.18 and 3.68 ms a second, and those of `8be4733d` 3.29 and 3.74.
Both had a p50 of 116 and then 123 ms. The machine was quieter than for the profile.

## A cache of freed blocks, which was not kept

mimalloc hands out a page's free blocks in turn, and reuses a freed one only after all others. Between two allocations an owner reads its index, so the next block is seldom cached.
In [the experiment](../experiments/block-cache/block_cache.rs), each thread keeps a stack of up to 4 KiB for each size up to 2 KiB, and reuses the last freed block first.

| Link threads, ms a second for each owner, at 300 statements a second | Before | After |
| --- | --- | --- |
| Both builds at the same time on the same cores | 7.15 | 6.87 |
| The same with the clusters swapped | 7.24 | 6.83 |

That is 1% of an owner machine, for an allocator of our own in `unsafe` code under every role. Main had it from commit `24b72b0a`, and then returned to plain mimalloc.

## Work stealing in the simulator, which was not kept

A simulated host fixes each owner to one thread, and at full size the last replies waited 150 to 500 ms for such threads on the slowest machines. Two networks of 1,000 full-size owners ran in turn on the same VMs,
one with a single work-stealing runtime on each host. Its p50 was 177, 404, 222 and 251 ms, against 248, 258, 295 and 235. The figures follow the length of rounds, which was 30 to 80 ms, and not the runtime.

## Not built

| Option | Why not |
| --- | --- |
| Write the query log on the link thread, which saves two wake-ups | A disk that stalls would block the replies, and clients would exclude the owner |
| Remove single allocations | None has more than 0.5% |
