# Owner storage, recovery and memory

## Problem

An owner must reproduce any version whose signature has left the machine, never count a file twice, and notice when its
disk no longer holds what it committed to. The same code has to run as one 50M-row site (load in 2 minutes on 4 cores,
restart in 10 s, 1 GB) and as 500 owners in a simulator process that write almost nothing.

Unless marked otherwise, figures are from 4 pinned cores of an AMD EPYC VM, with the 41 default views and a 2.6 GB CSV
of 50M synthetic rows in the page cache. Each is a single run; repeated runs differed by up to 25%. The builder, the snapshot
costs and the priority of builds have changed since: see [From rows to cells](aggregation.md).

## Layout

These options were compared by reasoning only; none of the rejected ones was built.

| Option | Outcome |
| --- | --- |
| Persist changed tree nodes | Rejected. A 500-row append replaces 5 MB of nodes in a 50M-row owner (measured later), against 5 kB of rows |
| A key-value store for rows | Rejected. It costs descriptors and a cache for each of 500 owners, and a 500 MB atomic load is a poor fit |
| Column file plus a separate manifest | Rejected. One flipped bit in the manifest loses every later load, and each load needs two ordered syncs |
| One append-only file of checksummed records, plus a disposable journal | Chosen. 10.3 bytes a row. A simulated 1M-row owner writes 1.7 kB |

Three ideas removed most of the recovery code that the first sketch had:

- **Replay is only an optimization.** Tree shapes depend on the history of appends, so reproducing a version needs the
  journal. But whenever that fails (damaged journal, old backup, a release with another leaf size), the owner can
  rebuild from the rows and publish the next version. Only the rows are irreplaceable.
- **Reloading is appending.** A load always starts at the first row index that is not stored, and the logged row log
  root decides whether the right rows came back. A lost tail, an empty disk and a damaged load in the middle are one case.
- **Each load stores the roots of its maximal subtrees of the row log.** They concatenate, and a consistency proof
  needs nothing else, so neither a restart nor an append hashes old rows.

Fencing a process for good once it sees another's root was rejected: if the duplicate wins a race and is then killed,
the original would never answer again. A process with the right rows takes over after 5 s instead.

A plain directory lock was not enough. `ingest` runs a temporary owner when none is running, so after a crash a
continuous feed held the lock and `run` exited. The [promise check](promise-check.md) found this. `run` now waits, with priority.

## Row log hashing

| Variant | ns a row |
| --- | --- |
| Two scalar BLAKE3 calls, without any encoding | 216 |
| Column-wise encoding, 16 hashes at once | 84 |
| The same with 64-bit instead of 128-bit integer fields | 81 |
| The same with chunks that fit the first-level cache | 81 |
| Floor: two batched hashes, without encoding | 24 |

A first measurement showed 186 ns, and the last two variants were guesses at its cause. Both were wrong. It came from a
loaded machine and a build with `lto = "off"`, which leaves slice copies and iterators as calls. Work stopped at 81 ns,
because that is under 5% of the 1.8 CPU-seconds that a simulated 1M-row owner takes to start.

## Peak memory of a 50M-row load

The first run met the time targets easily and missed the memory target. The views take 50 MB; their builders take far more.

| Change | Peak RSS | Load |
| --- | --- | --- |
| All 41 builders in one pass | 1.46 GB | 64 s |
| Restart the largest builders in a later pass when together they exceed 384 MB | 0.91 GB | 72 s |
| The same at 128 MB | 0.84 GB | 98 s |
| 384 MB, and the allocator returns memory at once | 0.75 GB | 92 s, 30% more CPU |
| *A faster tree builder with a larger sort, from here on.* 384 MB | 1.09 GB | 56 s |
| 192 MB | 1.15 GB | 67 s |
| 256 MB, large builders finished one at a time, and the sort frees its inputs early | 0.81 to 0.84 GB (3 runs) | 49 to 54 s |

Halving the limit did nothing, which showed that the peak had moved from the builders to the sorts that finish them.
The last row's three changes were not measured separately. Fixed passes of 8 views were also tried, in the audit on a
loaded machine: 1.26 GB against 1.04 GB for the 384 MB limit and 1.29 GB for one pass.

The CSV reader, on one core, takes about half of the load. It is the next thing to parallelize.

## Superseded versions

The first limit was a count: 128 versions, then one a second. That bounds nothing. A 500-row append retains 5 MB, and a
large one retains a whole copy of the views, so a loop over monthly files would hold an estimated 3 GB. A token bucket on
estimated replaced bytes took its place. Sixty back-to-back appends now raise the RSS from 0.10 to 0.42 GB and are then paced.

## Snapshots

A threshold on measured replay time would make all 4,000 owners of a loaded test machine write snapshots at once, so the
cost is computed from row and byte counts. The first model charged a flat 10,000 rows for each tree of an append, which
allowed about 1,000 appends between snapshots. Replaying one took 100 ms of CPU on the large owner (60 ms with the faster
builder), which would have broken the 10 s restart. Charging by replaced bytes allows an estimated 80. Simulated owners
write no snapshot, so resuming a cluster costs as much as starting it.

The chaos runs found two avoidable delays: an old backup's journal was replayed before it was found to be obsolete, and
a restart restored 60 s of versions although fresh checkpoints need 10. The journal is now checked first, and 15 s are
restored. The gain of either was not measured.

## Priority of new views

Niceness 10 starved builds. On a machine with a load average near 200, an audit on the background threads took 600 s
for 87 CPU-seconds. The threads now run at niceness 3, about half of a normal share; that setting was not measured under
the same load.

## Do the crash tests detect anything?

One scenario is repeated with each of four faults at each of its more than 40 disk operations. It passed on the first
run, so the code was broken on purpose. Without the journal's sync or the directory's sync, the power-loss test failed.
Without the rows' sync it did not finish within 25 s, against 7 s normally. Without receipt verification, the
forged-receipt test failed.

## Not done

- Small loads are never merged, so a backfill reads a few records for each load. That is untested beyond hundreds of loads.
- Checksums are verified at each start and read, but nothing scrubs an idle file.
