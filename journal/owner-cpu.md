# The owner's CPU at peak load

## Problem

At 300 realistic statements a second, 4,000 simulated owners used 130 cores: 108 µs a statement, of which the index explained 34.
The generated `wide` and `heavy` classes saturated them. For 2,000 owners of a million rows to fit one machine, each may use 6 ms a second.

**That target is missed (about 18 ms on a saturated machine), and so are the index's: 25 µs against 15, and 325 against 150.** The tail is much shorter.

All figures are from a 32-core Zen 4 VM with a load average of 40 to 250. One binary varied by 60% between runs. So index variants ran at the
same time on one core, and were timed by thread CPU time. Three copies of one binary then agreed within 1.5%.

## Where the time went

60 owners of a million rows, 288 statements a second of which 250 were in rounds, in ms a second for each owner. Sampling inflates the total from 22 to 28.

| Part | Before | After, in a separate and overloaded run | Floor (estimate) |
| --- | --- | --- | --- |
| Index | 7.9 | 5.2 | 1.0: 4 µs a scan for memory |
| Query log and other disk jobs | 4.6 | 0.8 | 0.05 |
| Kernel, runtime and TLS | 5.2 | 2.6 | 0.6: 60 requests and replies |
| Decoding | 2.1 | 1.6 | 0.1: 3 ns a boundary |
| Appends | 1.7 | 1.1 | |
| Allocation and copies | 2.4 | 2.2 | |
| Signatures | 1.1 | 0.6 | 0.4: 20 of 21 µs |
| Hashes | 1.1 | 0.8 | 0.3 |

Signatures did not change, so their row shows how much of each difference is the machine's load. Run at the same time, the two commits took
20.0 and 17.9 ms, with a p99 latency of 312 and 218 ms. Only the older had link-time optimization, and the newer also had other changes to rounds.
Disk threads fell from 2.6 to 0.5 ms and appends from 1.2 to 0.9. The threads of links and the slow lane rose from 16.0 to 16.4: there are twice
as many link threads, which probably wake more often. In three earlier pairs, with latencies of seconds, the gain was 2 to 18%.

The floor is about 2.5 ms. The profile is flat: no function has more than 7%.

## Around the index

| Change | Its own gain |
| --- | --- |
| Scans are compressed for owners, and logged so | 677 to 127 bytes on average, and 5,532 to 790 at p99 |
| Disk jobs use blocking threads. A job in a Rayon pool wakes several threads, which spin. Also, the old log file is removed before the rename | With the first version of compression, disk threads from 2.6 to 0.7 ms. Not measured apart |
| Simulated appends list only their own codes. The owner had validated 75,000 for each | 0.7% of the profile |
| The results of the last 64 lanes are kept | No second evaluation for the second coordinator or an auditor. Not timed |
| The slow lane has niceness 7, and a link thread has 8 owners instead of 16 | 63 owners had used only 4 of their 8 cores. Not timed |

Compression is a transform of bytes, and not a new encoding of scans, so digests, proofs and the reference verifier did not change. Its first version
reached only 332 bytes, because a token could not start a list of 8-byte codes, and it lost a byte after a 14-byte text. A test on random bytes
showed neither. Printing the sizes for the real workload led to both.

## The index

Mean µs at 3 million rows. Each pair ran together, and rows are not comparable with each other.

| Change | Realistic | `wide` | `heavy` | Kept |
| --- | --- | --- | --- | --- |
| Subtraction from the cube, with small groups from bitmaps and masked sums | 43.6 to 41.4 | 1,633 to 1,201 | 6,345 to 349 | Yes |
| Keys of codes are read only for cells with rows, and the lookup loop is split | 25.1 to 24.4 | 802 to 766 | 248 to 201 | Yes |
| Prefetching into the second-level cache, up to the last line that a kernel loads | 27.6 to 26.5 | 608 to 544 for both classes | | Yes |
| Also prefetching one batch ahead | 26.5 to 26.0 | 544 to 556 for both | | No |
| Inline tables and small vectors instead of allocations | 24.7 to 24.9 | 571 to 584 | | No |
| Prefetching directory entries and period offsets | 24.7 to 24.6 | 571 to 584 | | No |
| Batches of 2,048 rows | 24.7 to 23.9 | 571 to 587 | | No |
| Decoding texts in place: 21 to 29 ns a boundary instead of 32 in isolation | 25.5 to 26.0 | | | No |
| All kept changes, on other seeds | 52.9 to 45.7 | 1,304 to 703 | 3,955 to 216 | |
| The same at 50 million rows | 401 to 325 | | | |

One projection omits the rows that lack its code. So a pharmacy's groups by diagnosis read every row of the drug projection, with a table
lookup for each. Now it reads the diagnosis projection, and the NULL group is the cube's count less the other groups. The same subtraction serves a clinic's sums
over all rows (6.1 to 2.8 ms), `NOT IN` (552 to 110 µs) and `OR` of a code list and age (1,715 to 53 µs), with no more memory.

The compiler did not vectorize a portable masked sum, which made sums slower than before, so it has a kernel for each instruction set.
Wrong guesses: the small segment of recent appends costs only about 1 µs, huge pages gain only 4%, and `ring` signs more slowly (29 against 21 µs).

Not built: a cache of each owner's last 4,096 results would hit 20% of the statements and save 13% of the index's time, but only because the
workload assumes repeats. Decoding to borrowed boundaries takes 3 ns instead of 32, but needs a second representation of filters.

## The cost estimate

The estimate now follows the index's choice of projection, and its constants come from a fit of log times at 1 and 3 million rows, rounded by hand.

| | Within a factor of two, realistic | Generated `wide` and `heavy` | Time over estimate at p99 |
| --- | --- | --- | --- |
| Before | 63% | 45% | 5.7 and 35 |
| After, on other seeds | 87% | 75% | 3.2 and 5.1 |

The remaining errors need private facts: how frequent a code is, how sparse an attribute is, and whether the owner is a pharmacy.
