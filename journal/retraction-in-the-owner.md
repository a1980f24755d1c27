# Retraction in the owner

An owner must give three things for every version: the cells of a round in microseconds, a row proof against the commitment, and,
after a month, a disk without the retracted values. All figures are from a 32-core machine with a load average of 40 to 95.

## The index subtracts, and rebuilds late

Segments and their prefix-sum cubes are immutable and shared between versions, so a liveness bit would have cost the cube. Retracted rows
form a second small segment, whose cells are subtracted. One trap: the limit on cells must apply after the subtraction, or the outcome
would depend on when a segment was last rebuilt, and a restarted owner could sign a different result root.

The first threshold for a rebuild was 4,096 retractions. I expected the subtracted segment, which has no cube, to slow denominators
badly beyond that. `index_benchmark --owners 2 --retractions N` on 3 million rows and 877 generated statements, the best of five
concurrent runs, with only `vfq-index` fully optimized:

| Pending retractions | Mean scan, µs | Median denominator, µs | Retracting 12 rows, µs |
| --- | --- | --- | --- |
| 0 | 40.5 | 14.7 | |
| 1,200 | 37.5 | 14.8 | 277 |
| 4,000 | 37.5 | 18.3 | 468 |
| 30,000 | 40.1 | 17.5 | 2,541 |

The guess was wrong: the differences are within the noise of 10%, apart from about 3 µs for denominators. Runs one after the other
were useless, since the same configuration took 68 and 37 µs. A rebuild took 0.44 s at best, and keeps a second copy of 16 bytes a row for
the 60 s in which the old version is served. So a segment is now rebuilt only once a 64th of it is retracted too, and a nightly
correction of 1% rebuilds nothing.

## No range is stored

After a compaction, a segment holds a range of the row log with holes. Storing each range in the root would have made roots larger and
shown where purged rows were. Instead, position `p` of the row list is the `p`-th row that is not purged, and a segment's range runs from its
first row to its last. That range does not change when other segments are compacted, and equals the old one if nothing is purged. So
`rows` and the sizes in a root reproduce everything, and existing segment files stay valid.

## The cache could have hidden a wrong retraction

The row log covers rows, but not retractions. After a restored backup, an operator can repeat a deletion with a wrong file of the same
length. Segment files from before the restore would still reproduce the logged commitment, while the index subtracted other rows: wrong
results from an honest owner, and then a fraud proof against it. I considered a digest of the row indexes in each file name, which costs
every proof a hash of all purged indexes. Now retraction segments have no files, a start seals them again, and the files of rows
are deleted if a compaction purged a retraction that the store has not confirmed. Only then are the retractions confirmed.

## Merges and compactions share a schedule

Both are rewrites in parts. A merge of one part waits for the next load, as before, and any other part gets its own version. The first
draft let such a waiting merge block the job that notices a 30-day-old retraction, so an idle owner would never have compacted.
Compacting 261,669 of 5,050,000 rows took 20 versions and 15 s, with a SIGKILL after the third part. The restarted owner resumed at the fourth.

Replaced segment files are deleted at once, so a proof of the version before a compaction seals its rows again. Keeping them for a minute
would save those seconds once a month for each owner, which did not justify a second rule.

## Erasure

Retractions pass `undo_days` one load at a time, which would rewrite `rows` every ten minutes. An erasure therefore waits until the
oldest one is a day past that, and then takes all that are due. The two days after a compaction hide this delay, so the bound stays 32 days.
The time of a compaction is in a small file, because an owner that restarts daily would never erase with a timer in memory.

A proof of an old version writes its segment files again, with the retracted values. So files are deleted after each erasure and at each
start, and a seal that overlaps an erasure writes none.

## A reset after an erasure

Erased rows cannot be sealed, so a first commitment holds only live rows, with all retractions counted as purged. An owner with announced
attributes needs several roots after a reset, one for each attribute's first row. The later ones retract under the normal limits, and
can hold erased rows as NULL together with their retractions. The owner answers at none of them until it has all confirmed loads.

## Simulated owners

Retracted rows are evenly spaced among the appended ones, as a function of the share alone. Random rows of the history would have been harder
on compaction, but collide with `--false-rows`, and run out in small tests. The oracle needs only a root's two counters.
