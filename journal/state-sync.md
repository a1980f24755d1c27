# Registry state and its synchronization

## Problem

800 sessions each hold a verified copy of 4,000 owner records, of which 70 change every second, and
about 400 while owners publish a new view. A query pins one version of that copy while syncs go on.
Coordinators must build the difference from any earlier checkpoint, and nothing may grow with the log.

Figures are from `cargo run --release -p vfq-verify --example state_sync`: 4,000 owners, of which 190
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
checkpoint is sent whole, because tracking each slot's last change would cost 128 bytes a record.

## CPU

Verifying one changed root takes about 38 µs. In a profile of the whole example, curve arithmetic is
over 55%, BLAKE3 14% and serialization about 4%. Signatures alone, as the minimum of 300 batches of 190:

| Option | µs per signature | Decision |
| --- | --- | --- |
| `ed25519-zebra` 4 | 19.3 | Kept |
| `ed25519-zebra` 5 | 19.5 | No gain |
| Version 5 with `--cfg curve25519_dalek_backend="avx512"` | 13.7 | Not adopted yet. It saves about 15% of a sync, but needs a compiler flag for every crate, which fails the build on other architectures |
| Caching decompressed owner keys | 4.4 less (the cost of one decompression) | Rejected. It needs our own batch verifier, and 160 bytes a key in every session |

Not tried, because the profile bounds their gain: copying hashes without serde (at most 4%) and batch
hashing of table nodes (part of the 14%; most of it is the 650-byte roots, hashed three times each).
The larger gain would be to check a root's signature only when a query first uses it. It is not built.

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
