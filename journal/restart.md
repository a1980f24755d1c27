# Restarting busy owners

## Problem

After a power loss, 24 owners on one 4-core VM needed 16 s to answer, against a limit of 10 s
([promise check](promise-check.md), finding 14). Each appended about 250 rows a second to 235 views, and wrote a snapshot
about every 30 appends. A restart repeated every append since the snapshot, because the shape of a tree, and so the signed
root, depends on where the appends ended.

The figures are from 4 pinned cores of a shared AMD EPYC machine whose other cores were busy. The owners' process is killed,
and started again 1 s later, in this cluster:

```text
vfq cluster up --dir DIR --owners 24 --rows 120000..130000 --update-rate 24 --record-history
vfq chaos record --dir DIR
```

Only the old binary had link-time optimization.

## Roofline

An owner's records take 3.8 MB, and one append takes 80 ms. A replay of 15 appends encodes and hashes most leaves several
times, and keeps only the last result. The least work is to decode the snapshot and to encode each leaf once: an estimated
0.2 s for each owner, or 1.2 s for all on 4 cores. The replays now take 0.24 s each.

## Options

The rejected ones were not built.

| Option | Outcome |
| --- | --- |
| Write snapshots more often | Rejected. It multiplies the writes to disk, and fault injection would meet no replay |
| Add all rows at once, and publish the result as a new version | Rejected. The owner could not answer at its logged root |
| A shape that depends only on the cells, such as a treap | Rejected. Its paths are an estimated 40% longer, and so are most of its proofs |
| Restore each view when a query first needs it | Rejected. The prover would have to wait for a worker |
| Hash only at the end of a replay | Too little. BLAKE3 was 16% of this profile, not the expected third |
| Apply all appends in one traversal, with the same result | Chosen |

## One traversal

A subtree was already rebuilt from its cells alone whenever its row count passed a threshold. So row counts tell which
append rebuilds it last, and every earlier shape can be skipped. Two rules for leaves prevented that, and were changed:

- A leaf was checked for a split whenever it received a new key. Now it is checked only at its thresholds, or if it overflows.
- A leaf that was updated in place could differ from one packed from the same cells. Now a new cell always repacks it.

A rebuilt subtree exists only as a range of cells while later appends descend into it. So no intermediate node is encoded,
allocated or hashed. A single append and a first build are cases of the same traversal.

The randomized comparison with separate appends still passed when the overflow check was removed on purpose. A second test
makes a leaf overflow between two thresholds, and failed as it should.

## Results

| Change | First complete answer | All owners ready |
| --- | --- | --- |
| Start | 8.1, 6.2 s | 10.0, 9.5 s |
| 1. One traversal. Pages are allocated once and hashed across SIMD lanes. Predecessors of the last 10 s instead of 15 s | 3.6, 3.4 s; on a busier machine 4.2, 3.7 s | 4.6 to 6.0 s |
| 2. Predecessors wait for every owner's newest version. Leaves are packed and encoded column by column | 2.4 to 3.4 s | 5.1 to 5.3 s |
| The same, with the querying command on the pinned cores | 2.0 to 2.4 s (5 restarts) | 3.3 to 5.0 s |

The parts of a row were not timed separately. In the profile of change 1, the restoration of predecessors took half of the
processor despite its niceness, while other owners had no version at all. Change 2 took the column loops from 36% of the
profile to 30%.

With change 1, including the order of change 2, owners of 135,000 rows on nine VMs answered 5.5 s after a real power loss.

Ordinary appends gained as well. With 3 million rows and the full catalog, one takes 104 and 124 ms of CPU instead of 166
and 176 ms (alternating runs of about 37 appends). At 125,000 rows the gain is only about 10%. There most rows add a cell, which now
repacks its leaf.

## Not done

- A restart builds again the views that are newer than the snapshot, with one scan of the rows.
- Each predecessor is a complete version, so it still costs a whole append.
