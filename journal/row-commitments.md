# Row commitments in the owner, and the row-proof service

## Problem
Nothing bound an owner's views or results to its rows. The proof library supplies sealed segments, merges and scan proofs. The
owner had to keep them through crashes, restores and resets, and serve proofs that take seconds beside requests that take microseconds.

All figures are from a 32-core AMD EPYC VM with a load average of 35 to 100. Options without numbers were rejected on paper.

## Where the layout lives
The commitment depends on how appends and merges divided the rows. An owner's backup is only its key and its `rows` file.

| Option | Result |
| --- | --- |
| Layouts in the version journal, the first plan | An owner restored from its rows could not prove its next transition, and would need a reset |
| A layout that is a function of the row count | Nearly every append would rewrite a segment, and need a merge proof of tens of kilobytes |
| **Segment sizes in the signed root** | 2 or 3 bytes a segment in each root. 400 appends gave at most 53 segments |

With the sizes in the root, every segment is a function of the rows, a range and the row secret. So stored segments are only a
cache. One loop handles a missing, truncated, corrupt or stale file: compare with the signed commitment, and seal again. It needs no
`fsync`, and old versions need no old files. Names by digest were unnecessary, but a new segment must never come from the cache,
since a reset can put other rows in the same range.

A file can hold only its summary. That lets an owner at its disk limit keep publishing, and lets a simulated cluster without 7 bytes
a row restart without sealing.

## Merges
The first API proved a whole transition, bound to the new version. A merge then had three poor choices: delay an append, take a version
of its own, or be proved again after each append that overtook it. The merge proof now binds only the replaced and the merged segments.
It is computed in the background and joins whichever version comes next.

That alone never merges in `vfq owner ingest` without a running owner, which exits after one version. So a process's first version waits.

| 400 appends of 1 to 500 rows, on 3 million rows | |
| --- | --- |
| Until the checkpoint | p50 34 ms, p99 107 ms, maximum 354 ms |
| Transition proof | p50 39 bytes, mean 789, maximum 70,955 |

At 70 appends a second, that mean is 4.8 GB of log a day. It omits the larger merges that come every few thousand appends.
The first run, with an append every 30 ms, did not finish: it measured the throttle on superseded versions.

| 8 owners of 3 million rows, basic catalog | Release 0.1.0 | Now, with the row index |
| --- | --- | --- |
| CPU of the first `up` | 17.1 s | 43.3 s |
| CPU of a later `up`, which seals nothing | 0.4 s | 7.4 s |
| Disk for each owner | 2.5 MB | 23.2 MB |

## Admission
The transition names its base, so the leader verifies it without the state, and a state rule compares that base with the logged root.
Merges leave the ordered batches of signatures, or one would delay every other write. At first, followers did not verify them again,
which kept merges out of the path of every checkpoint. That let [a leader admit a false transition](bugs/leader-forges-writes.md).

## The service
The fan-out of tree proofs needs replies in order, so row proofs have their own relay: an owner keeps one subscription open, and
reports out of order. Three floods shaped it:

| Flood | Defense |
| --- | --- |
| Long proofs at the default rule's priority, which any analyst can claim | Start-time fair queuing, with one running proof for each analyst and at least two threads |
| Cached proofs, which cost no proving time but fill the uplink. The first draft sent parts in arrival order, so this would have made the owner look stalled to others | The same fair queue in front of the uploads |
| Large scans to every owner | A byte rate for each analyst at the coordinator |

One analyst's proofs took 169 ms at the median, and 212 ms while another repeated 120 concurrent requests for all rows at every priority.
Proofs are not preempted, so four colluding analysts can still make another wait for one of their proofs.
