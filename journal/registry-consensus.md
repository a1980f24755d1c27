# Registry consensus and storage

## Problem

Five nodes must turn writes into majority-signed checkpoints: p99 within 250 ms at 70 writes/s, capacity for 20,000
writes/s, and a write gap of at most 1 s when the leader dies. The same code must run 10,000 simulated seeds, and its
memory and restart time must not grow with the log.

## Decisions

Only the chosen options were built, so the figures for the others are estimates.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Library | `raft` 0.7. It has no I/O, so consensus, recovery and signing are one synchronous state machine, and a seed costs 0.12 CPU-seconds | `openraft` with `turmoil`: recovery would have to be enforced around the library's own tasks |
| Election timeout | Fixed, and 100 ms longer for each node index | The library's random one, which cannot be seeded |
| Raft entry | A batch of writes that ends in a seal. Every node applies the rules and computes the state root | One entry per write, checked against a speculative state on the leader: the leader would apply everything twice, and could reject a write because of an entry that never commits |
| Raft storage | One checksummed file that starts with the snapshot, replaced atomically | `redb`, which would still need a checksum for each record, for data that is only appended and read at start-up |
| Tiles | A few append-only streams of 8 KiB blocks. Catch-up and repair are then the same operation | A file for each tile: an estimated 17 million files a year, and 160 file syncs a second at 20,000 writes/s |
| Signatures | Followers to the leader, and back | All to all, where a follower that reaches only the leader gets no checkpoints |

`raft` 0.7 needs `protoc` 3 at build time. It bundles one, but not for Apple silicon.

## Measurements

`registry_benchmark`: five processes and the client share one machine and one disk. Each rate runs for 10 s, with 4,000
owners. Other jobs ran on both machines; the 32-core one had load averages of 13 to 90.

| Change | Machine | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Wait 4 ms before a signature batch. The same build also skips the read-back of a just-rewritten write-ahead log | 32 cores | Leader at 5,000/s: 0.92 and 0.89 cores | 0.70 and 0.64 cores | Yes |
| `MIMALLOC_PURGE_DELAY=20000` | 32 cores | Follower at 20,000/s: 0.57 cores | 0.57 cores, and about 40 MiB more | No |
| Start the archive's writeback early with `fadvise` | 8 cores | p99 at 5,000/s: 247 and 267 ms. At 20,000/s: 253 and 333 ms | 213 and 311 ms. 255 and 185 ms | No |

- I expected signature batches to form by themselves under load. They did so only near saturation.
- `perf` put 30 to 40% of all samples in the kernel's zeroing of new pages, mostly huge pages of the allocator. I guessed
  that it was returning memory and faulting it in again. Delaying that changed nothing, so it is probably first use.
- p99 at 5,000/s is more than twice that at 70/s. I suspect compaction, which blocks the consensus thread on all five
  nodes at the same entry, on one disk. Early writeback cut an isolated 16 MiB sync from 9 ms to 0.8 ms, but the
  end-to-end difference was within the noise. [Later runs](registry-scale.md) traced it to the snapshot.
- Capacity needs about 4.5 free cores for the five nodes. At 20,000/s offered, runs that competed for CPU completed
  11,900/s (32 cores, load rising from 46 to 90) and 5,700 to 11,900/s (8 cores, load up to 160).

Limits were first shared by all clients. On review, one coordinator could have filled every seal with 2,000 nonce roots and
so denied fresh checkpoints to all analysts. Each key now has its own quota.
