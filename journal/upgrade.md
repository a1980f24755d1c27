# Upgrading a released network, and retiring attributes

## Problem
Release 0.1.0 hashed and signed postcard encodings, which describe neither their fields nor a version. New rules and fields had to
leave every released log, snapshot, session and saved answer valid.

## Encodings
| Option | Result |
| --- | --- |
| A second type for each structure, with conversions | Every user of a root or a delta would handle two types |
| Reuse a freed view slot for the row commitment | A view that the steward made standing keeps its on-demand slot, so no slot is sure to be free. A slot also cannot hold the segment sizes |
| **Mark new encodings with an impossible value** | A tree size and a root's version are never 0, and an origin is never empty. Two small serde adapters cover five structures |

The test vector of a version 1 log kept its root, and the released fixtures open unchanged. `is_reset: bool` became an enum whose
first two variants have the same bytes, so an owner's record alone says whether answers can use its root.

Refusing roots without a commitment after the upgrade looked stricter, but gains nothing: answers exclude them anyway. Admitting them
until the owner's first commitment means that a root signed just before the upgrade needs no special case.

The views of an announced attribute enter the state with a floating-point size estimate that the planner also used. The state now has
its own frozen copy.

The first commitment is not proved against the old row log. That would need BLAKE3 inside the proof system, for every row.

On a cluster that the released binary wrote, 8 owners of 3 million rows were all included again 4.8 s after the upgrade, for 32 s of CPU.

## Attributes
The limit of 4,096 was not the only cost: each attribute added two views, which every plan considers.

| Option | Result |
| --- | --- |
| No views for new attributes | Breaks `--standing-only` on an announced attribute, even in a small network |
| **Views only while there are fewer than 256** | Rounds answer the rest |
| Fetch definitions on demand | The only way to keep the first sync constant, but every user of the schema takes a slice. Not built |

| 4,000 owners, on a busy 32-core VM | No attributes | 50,000 |
| --- | --- | --- |
| Parse, plan and bind a standard statement, two runs | 224, 225 µs | 234, 215 µs |
| Sync 140 appends | 116 KB, 2.4 ms | 117 KB, 2.3 ms |
| First sync | 4.0 MB, 107 ms | 5.4 MB, 142 ms |
| Open a session's file | 18 ms | 71 ms |
| Admit one more attribute | 0.01 ms | 1.4 to 1.7 ms |

Syncing one more attribute took 28 ms. Copying the vector instead of walking the Merkle table gained nothing. That example uses the
system's allocator, and the same copy within an admission takes 1.5 ms with mimalloc.

A retired attribute keeps its identifier and type, because the position of every later column in a sealed segment depends on them.
Its holders keep loading it: otherwise a lost file, loaded again, would yield other rows than the committed ones. So retirement frees
names, views and quota, but not the size of the state. The limit of 200,000 lasts 139 days at one attribute a minute.
