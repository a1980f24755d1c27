# Registry state and its synchronization

## Problem

800 sessions each hold a verified copy of 4,000 owner records, of which 70 change every second, and
about 400 while owners publish a new view. A query pins one version of that copy while syncs go on.
Coordinators must build the difference from any earlier checkpoint, and nothing may grow with the log.

The first figures are from an earlier version of `cargo run --release -p vfq-verify --example state_sync`: 4,000 owners, of which 190
change. The machine was heavily loaded, and the same build's times varied by up to 1.8x between runs.
So only byte counts and profile shares decided anything.

## The table

A persistent Merkle array with 16 children per node, in which each node stores the log index of its
latest change. A clone is one reference count, and a delta from any size visits only changed paths, so
a coordinator keeps one state and no history. Hashes are computed on demand, once per seal.

Considered and not built:

- Clients replay log entries. A root update is 1,261 bytes in the log, half of it the row-log proof,
  and a session that was away for a day would need 6 million of them.
- A binary tree. Each query scans all owners, which would follow about twice as many pointers (estimate).
  The scan takes about 50 µs now.

## Bytes

| Delta | 190 appends | With 100 attributes an owner | 190 roots that only add a view |
| --- | --- | --- | --- |
| Whole records | 150,286 | 244,929 | as for appends |
| Only the root, if nothing else changed | 125,353 | 125,706 | as for appends |
| A patch of the previous root (kept) | 119,470 | not measured; the same path | 22,000 |

Sending whole records was a wrong guess: announcements are in the record, so schema growth made every
update larger. An append changes all 16 view slots in this measurement, so a patch saves little there.
It matters for the burst after a view declaration. An owner that changed twice since the party's
checkpoint was at first sent whole; [a later change](#bursts-of-roots) patches it too.

## CPU

Verifying one changed root first took about 38 µs. In a profile of the whole example, curve arithmetic is
over 55%, BLAKE3 14% and serialization about 4%. Signatures alone, as the minimum of 300 batches of 190:

| Option | µs per signature | Decision |
| --- | --- | --- |
| `ed25519-zebra` 4 | 19.3 | Kept at first |
| `ed25519-zebra` 5 | 19.5 | No gain |
| Version 5 with `--cfg curve25519_dalek_backend="avx512"` | 13.7 | Adopted later. It saves about 15% of a sync, but needs a compiler flag for every crate, which fails the build on other architectures |
| Caching decompressed owner keys | 4.4 less (the cost of one decompression) | Adopted later. It needs our own batch verifier, and 160 bytes a key in every session |

## Bursts of roots

At peak, on-demand views raise the rate to about 470 roots a second. At 38 µs that is half a core for the
25 sessions of one 2-core machine, in stalls of 35 ms on the threads that also verify proofs.

The roofline with the curve library is about 8 µs a root (estimate): one point decompression (4), the
signature's share of a multiscalar multiplication (3), and one hash of the root (1). Each row below adds
to the one before. It shows the least of three runs of `state_sync` on an 8-core VM, without link-time
optimization, for 140 appends and 800 roots that add a view. Runs of one build differed by up to 45%.

| Change | µs per root |
| --- | --- |
| Start | 26.4 |
| Our own batch equation on version 5 of the library | 25.5, within noise |
| The AVX-512 IFMA backend, selected at run time. The flag is in `.cargo/config.toml`, for x86-64 only | 21.9 |
| Keep owners' keys decompressed, and hash each root once instead of three times (not measured apart) | 14.5 |
| The final code, in which roots have 21 slots instead of 16 | 11.8; the other runs gave 12.6 and 16.9 |

In a running cluster on a saturated VM, sessions took 22 and 26 µs for each append in two runs: batches
of 140 are less efficient, and a session's records are never in the CPU's cache.

| Other change | Effect |
| --- | --- |
| Each record keeps the log index at which each hash last changed, outside the state root, so a patch spans any number of versions | An update after 30 s: 3.17 to 1.42 MB at 16 slots |
| Updates are verified on the blocking pool, and a hedged update waits for the first | No sync holds a runtime thread. Not measured by itself |
| An owner syncs at most every `owner_count / 4000` seconds | At 7 declarations a second, 4,000 syncs a second instead of up to 28,000 (arithmetic), at 0.12 ms each |

Considered and not built:

- Checking a signature only when a query uses the root. Owners publish every 10 s and the quietest
  sessions query about every 8 s, so it saves under 30% there (estimate), and moves the work into the query.
- Syncing less often when idle. The cost follows the number of roots, not of syncs, until the interval
  exceeds those 10 s. By then the next query has to wait for a sync.
- Our own field arithmetic, eight signatures at a time in AVX-512. About 2 µs a signature (estimate) would
  save 4% of such a machine, which does not justify new curve code in the verifier.
- Faster updates on coordinators. Building and encoding takes 0.3 to 0.4 µs a root: 0.15 cores in all.

## One command

A command pays for the whole state, or for reading it from the session file. Five runs of a count at 4,000
owners, on the saturated VM that also ran them:

| Command | Wall time | CPU |
| --- | --- | --- |
| `vfq query` without a session file | 0.33 to 0.66 s | 0.19 s |
| `vfq query` with one | 0.23 to 0.59 s | 0.08 s |
| `vfq verify` of a 5.3 MB file, three runs | 0.12 to 0.14 s | 0.13 s |

At 8 owners each takes 15 to 60 ms. The 8,800 signatures of a first sync are half of its CPU time and
could be spread over cores, but its 3.8 MB take three times as long at 100 Mbit/s. So this was left alone.

## Retries without a growing index

A map from write to log index would grow with the log, and a bounded cache would fail the owner that
retries its root after a day offline. Instead each record stores the index of the write that made it.
Requests that leave no record expire after 60 s, and are remembered for that long outside the state root.

## Time

Expiry by seal timestamps would remove every on-demand view when a leader's clock jumps an hour.
Counting seals runs about ten times faster under load than when idle. The registry clock adds up the
intervals between seals, each clamped to 2 s.

## A race found in review

Evidence is verified before consensus, on a slightly older state. A view retired in between would have
left a logged fraud report that a monitor cannot verify, and would blame on the registry. A report now
names its views and key set, and the deterministic rules check those again.

## Measurements with row commitments

At 4,000 owners, on one core of a shared AMD EPYC VM, as the median of three runs
(`cargo run --release -p vfq-verify --example state_sync [ATTRIBUTE_COUNT]`). Each root there has one segment, and each further
segment adds 2 or 3 bytes:

| Update | Bytes | Verification | With 50,000 attributes |
| --- | --- | --- | --- |
| The whole state | 4.0 MB | 107 ms | 5.4 MB, 142 ms |
| The same, from the session's own file | | 18 ms | 71 ms |
| 2 s at peak: 140 appends | 116 KB | 2.4 ms | 117 KB, 2.3 ms |
| Nothing changed | 1.4 KB | 0.12 ms | 1.5 KB, 0.13 ms |
| A new attribute | 2.3 KB | 0.14 ms | 2.4 KB, 29 ms |
| For an owner | 3.4 KB | 0.13 ms | 3.4 KB, 0.13 ms |

A new attribute copies the schema. This example uses the system's allocator; with that of `vfq`, the copy takes 1.5 ms.
Applying 200 root updates and sealing takes 2.8 ms, without their signatures.
