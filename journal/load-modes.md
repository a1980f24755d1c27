# Load modes: declared loads, and a store that decides

## Problem

Rows could not change, so ingest inferred which rows of a file were repeats. Corrections, reversals and opt-outs gave wrong counts
with exit code 0, and about half of the known issues concerned that inference. The command also owned the transaction: it pulled stored
rows back from the owner, and read its input again from several places.

Now a load declares its mode, key and range, and is streamed once. The store computes the multiset difference, and commits only that.

## Keys

| Option | Verdict |
| --- | --- |
| A key column beside each row | Rows are immutable, but keys move: a `replace` with regenerated keys must rebind every row and change no commitment |
| A separate index, such as an LSM tree | A second file to keep atomic with `rows`, to back up, to erase, and to repair after each restore |
| Keys bound to values, not rows | Each retraction must search its source for the value |
| **Each load stores sorted entries for the keys that it changes** | Chosen |

The first three were rejected on paper, and not built. An entry is a key, a version, 64 bits of keyed value hash and a row index: 29 bytes
without a version. The latest load that has a key holds all its entries. This has three consequences:

- **Undo writes no entry.** The undone load stops counting, and the earlier entries apply again. A restored row is a copy with a new
  index, and the undo lists the originals, so old entries follow it.
- **An unchanged record reads no stored row.** Its hash is in the entry.
- **A row's key columns follow from its date.** After any load, all rows in its range have its key columns. So the rule that only
  `replace` may change them needs no scan of entries.

A load that only rebinds keys changes no root, so nothing in the log reveals its loss. A later upsert would then count each record twice.
So each load records a digest of the loads that it was planned against. If that no longer matches, the source's rows count as having no
key, and keyed jobs are refused until a `replace`. The same rule covers damaged entries, resets and `assign`, for which the first draft had
three separate refusals. One of those could deadlock: a lost assignment refused loads, and the keyed loads refused the assignment.

Damaged entries do not make their load missing. They are four fifths of a keyed file, and the rows can still be proved.

## The joins

Both joins partition by hash into 1,024 buffers, which spill to unnamed files. The join by key settles unchanged records. The join by value
cancels what remains, on 96 bits of the row log's keyed BLAKE3. A small input builds a bitmap of key prefixes, and skips the blocks of entries
that have none. Everything else is a bitmap of rows, or a count by date. The guard on equal rows first bounds their number by date, so
a load of new dates compares nothing.

Because the input is only spooled until the commit, a slow pipe no longer holds the lock that other loads need.

Measured with `experiments/load-benchmark/measure.py`, from the command to the checkpoint, one run each. The build was optimized but had no
link-time optimization, the files and the data directory were on tmpfs, and other jobs kept the load average of the 32 cores between 25 and 110.

| Seconds | 5M rows, 4 cores | 5M rows, 32 cores | 50M rows, 32 cores |
| --- | --- | --- | --- |
| First load, with a key; without | 6.4; 6.6 | 4.4; 3.9 | 49; 45 |
| Re-export with 1% changes | 3.5; 4.5 | 2.5; 1.9 | 22; 30 |
| DuckDB's `MERGE` of it | 4.7 | 0.93 | Not measured |
| `replace` of the last month | 0.60; 0.50 | 0.34; 0.44 | 1.1; 2.0 |
| 1,000 new rows | 0.12; 0.08 | 0.08; 0.10 | 0.21; 0.43 |
| About 100 scattered corrections | 0.53 | 0.37 | 0.63 |
| The owner's peak memory in a re-export, MB | 384; 376 | 936; 890 | 1,592; 1,448 |

The command takes up to 670 MB more on 32 cores, and 190 MB on 4. The owner's highest peak in any step was 1,839 MB.

On 32 cores the re-export uses about as much CPU as DuckDB, but takes over twice as long. The command limits it: one thread spends 1.2 s on
the checks that need the records in order, and another 0.8 s on encoding batches. A small load still reads the date column of its source,
about 1 s of CPU at 50M rows. Stored counts by date would remove that, but undo and `assign` would have to keep them right.

## What changed after measuring

- A `replace` first marked its range as removed, and cleared one bit for each unchanged key. Those contended atomic writes were 6% of
  the owner's profile. Now the join counts the keyed rows of the range, and looks for rows without a key only if the count falls short.
- The owner peaked at 1,910 MB with 50M rows. Joining at most 16 partitions at once, sizing their vectors exactly, and halving the spills'
  memory and the pending batches gave 1,592 MB; they were not measured separately. The guess that the joins caused the peak was only partly right:
  memory stays near the idle 910 MB while the input streams, and peaks again during publication.

## The command's serial stages

These figures are from a release build on an otherwise idle machine with 32 cores, for 5M rows. Each is the median of three runs, and
differences of about 0.1 s are within the noise. DuckDB's `MERGE` took 1.02 s. A re-export first took 2.59 s with a key and 2.30 s without,
in the one run in which the host was contended. With the first five changes below, and 16 parser threads, it took 1.89 s and 1.82 s:
1.07 s to stream, 0.54 s to commit, and the rest to publish. Each change's own gain comes from dry runs with only that change switched:

| Change | Streaming without; with | Verdict |
| --- | --- | --- |
| The totals checks sum each column on its own thread | 1.21 s; 1.05 s | Kept |
| Positions, shapes and keys are copied while the columns are interned | 1.28 s; 1.05 s | Kept |
| Batches are encoded on other threads than the sender | 1.04 s; 1.05 s | Kept, but it gains nothing while the reader is slower |
| Reads of 256 KiB, so that BLAKE3 gets long inputs | 0.96 s; 1.05 s | Removed: it adds a copy |
| 16 parser threads, not 32 | 1.07 s; 1.05 s | The command's peak falls from 604 to 387 MB |
| 8 parser threads, not 16 | 1.05 s; 0.94 s | Kept: 282 MB, and 5.9 s of CPU instead of 7.7 s |

With 16 pending batches in the owner instead of 8, and 32 parallel partitions instead of 16, a keyed re-export took 1.45 s instead of 1.89 s.
Those two were not measured separately. Both were kept, but the number of parallel partitions now follows from their size, so it is still
about 16 at 50M rows. The final combination was not timed on the idle machine.

The guess that parsing needed more threads was wrong: it was already parallel, and each step of 24 blocks waits for its slowest task.
Longer steps would move the boundaries of batches, and so could change which of two errors is reported.

At 50M rows, with 16 parser threads, a keyed re-export took 16.3 s, and the two processes together peaked at 2,021 MB: 1,625 MB in the owner
and up to 418 MB in the command. Much of that is freed memory, which mimalloc keeps for a second. `MIMALLOC_PURGE_DELAY=100` gave 1,781 MB and
14.8 s, one run each. It is not the default, because its cost to queries and proofs was not measured.

## Backups

A reset is the advice for missing rows, so it used to publish a backup that held rows which had since been removed. The log now keeps the
voided root's retraction count and reset count. A file that lacks either is withheld until the owner's operator runs `accept-backup`.
Refusing it for good would lose rows that have no other copy. A load's retractions are in its own record, so they survive damage to its columns.

The row log covers only appended rows. A replacement with the right number of wrong retractions would pass it, so the store confirms a retracting
load only after the publisher has reproduced the commitment.

## Testing

The model replays the loads that are not undone, and shares no logic with the engine. It runs against the store with crashes, damage, restores
and erasure, against an owner in the test's process, and through the commands on each release's network. At first 5 of 1,500 seeds
disagreed. The model was wrong: it let a repeated deletion renew a tombstone that an erasure had dropped. 3,000 seeds of 60 operations now agree.

With 8 parser threads, a keyed re-export of 50 million rows peaked at 1,848 MB in both processes together (owner 1,580, command 295;
development build, one run). Repeated re-exports of 5 million rows raised the owner's peak from 990 to 1,477 MB, so the margin at 50
million is unconfirmed. `MIMALLOC_PURGE_DELAY=100` saved 240 MB there, but its cost to queries is unmeasured.

## Versions of two kinds

An integer version lost against every stored timestamp. The kind is now the lowest bit of each part, so the join refuses to compare two kinds at
no cost in space. Recording the kind for the source would have needed the whole input first, since the reader infers it from each field. A `replace`
changes the kind. The tombstones that it leaves keep the old one, so a key that no load has changed since the last `replace` yields to either kind.

## Identities

The hash of a file outlived erasure, and an opt-out file with one key can be guessed. It is now keyed, like the keys. Loads of earlier releases keep
their unkeyed hashes, because later records name them by those.

## Rows that are equal by chance

With only a date and a diagnosis, 400 rows a night and 40% late records, `max_equal_share` refused 13 of 15 nights. Subtracting the expected
matches was rejected on paper: the fewer distinct rows a feed has, the more of a real repeat that would hide. Instead the guard estimates the new rows
from those that have *no* match, divided by the share of stored rows that are unique. A pure repeat has no unmatched row, so it counts in full in any feed.
In a test with 200 distinct values, none of 15 nights is refused, and each export that repeats 40% is. A feed in which every possible row occurs is still
refused.

The first version had no limit on that quotient, and gave wrong counts with exit code 0. A corrected row has no match either, and where few stored rows are
unique it stood for hundreds of new ones. On a running owner, a re-export with regenerated keys doubled 2,001 rows in equal pairs (2 corrected), and 3,000 rows
of nine diagnoses (2% corrected). Now an unmatched row implies at most 3 new ones, so a complete re-export is refused unless a quarter of it has changed.
The test with 200 values still passes. Feeds with even fewer values need a greater `max_equal_share`, which is the safe failure.

## Hashing during the input

A keyless `replace` hashed its input twice, and read the stored rows only at the commit. Both sides are now hashed while the input arrives, and the
commit marks the unpaired rows instead of clearing 10 million paired ones. The owner's CPU time for 5M rows fell from 8.5–9.0 s to 7.5–8.0 s, three runs
each, without link-time optimization. The load average was 70 to 100, so the wall times show nothing.

## Memory in successive re-exports

These are keyed `replace` loads of 50M rows, 2 s apart, on 32 shared cores, one run each. They change the same 1% back and forth.

| The owner's peak, MB | Load 1 | 2 | 3 | 4 | 8 | The command |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,041 | 1,555 | 2,216 | 2,089 | | 279 |
| One full index segment rebuilt for each version | 1,026 | 1,476 | 2,252 | 2,221 | 2,646 | 283 |
| Also `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=100` | 938 | 1,222 | 1,642 | 1,524 | | 204 |

The guess that load 3 rebuilt the whole index was wrong: it retracts only the rows of load 2. The limit on rebuilds stays, because two different
1% corrections make every segment due at once, but its gain is not measured. Neither is that of allocating the 200 MB table of adopted rows only
on demand. About a quarter of the peak is freed memory in huge pages. The allocator's defaults stay until their worth to queries is measured, so
the target of 2 GB holds for one re-export, and is missed from the second on.
