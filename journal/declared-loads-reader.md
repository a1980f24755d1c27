# Reading a declared load in one pass

## Problem

The command used to decide which rows were repeats. It fetched stored rows from the owner, reread its input from six call sites, and
hashed every unmapped field in several spellings. 37 known issues concerned that, and a re-export of 5 million rows took 25 s and
applied nothing. With load modes the owner decides, so the command only has to produce values, keys, versions and deletions, once.

## Decisions

**Deletions are removed before the checks for totals and footers.** An event such as `D,3,,,` has exactly the shape of a trailer. Blanking
its mapped fields afterwards, as first planned, would have left it in the shape checks. Deletions travel as separate records, which is
possible because order within a load has no meaning.

**`71.0` is the key `71`.** The alternatives were to keep the text, which doubles every record after a round trip through pandas, and
to refuse it, which leaves no remedy for a key that includes a code such as `250.0`. Leading zeros are significant.

**The stricter checks apply to every source without rows of an earlier release,** not only to a source's first load. Otherwise a job that
omits `--time-zone` or `--map` on its second night would shift or drop dates on a note.

**Midnight in UTC remains a date.** Requiring `--time-zone` there invites the site's zone, which moves every date back by one day. One
other time of day in the column refuses the file. An Arrow schema with a local zone overrides this. Its one string is read with a
checked FlatBuffers walker of 60 lines, since the Arrow crates would have added six dependencies.

**Footer guessing stays.** It was to be replaced by declarations. But apart from a last `Total` row it only refuses, and file cases
such as a trailer with a row count would be stored silently without it. `--footer-pattern` is the declaration that cannot remove a record.

**A file's identity ignores its partition if an earlier load has that identity.** Equal bytes in two partitions must be two loads.
But earlier releases stored such files without the partition's column, and a new identity would have added them again.

**`watch` blocks on an earlier extract.** If day 3 is loaded while day 2 is still uploading or is invalid, day 2 is out of order for
good. For a `replace`, a refused file does not block, because the next export supersedes it.

## Speed

All figures are from an optimized build without LTO, with 4 threads, on a machine with 32 cores and a load average of 35 to 70, so
CPU time is more reliable than wall time. The input has 11 columns and a key.

| Step | 5M rows of CSV (370 MB) | Of Parquet |
| --- | --- | --- |
| Fingerprints deleted | 6.5 s of CPU, 3.2 s | 5.9 s of CPU, 2.8 s |
| Unquoted lines split eight bytes at a time; each field classified once, and each dictionary entry once; blocks read and shapes checked while others are parsed | 2.9 s of CPU, 1.3 s | 3.3 s of CPU, 1.8 s |

Those changes were measured only together. In the profiles, the handling of each row, with its label and shape, was 20% of 6.5 s and is 22% of
2.9 s. The CSV parser was 19% and is 15%. Key hashing is 5%. The first profile misled:
without LTO, small functions of one crate are not inlined across its code generation units, so `codegen-units = 1` was needed to see
what a release build does.

| 1M rows | Before | After | Change |
| --- | --- | --- | --- |
| In 3,650 Parquet partitions | 7.5 s | 1.7 s | Up to 64 small files are read in parallel, and none starts a hashing thread |
| In 3,650 CSV partitions | 5.8 s | 2.7 s | The same |
| With distinct UTC timestamps and `--time-zone` | 3.0 s of CPU | 2.3 s of CPU | No second parse for sentinels, and no search for an order of day and month |

A small file is read speculatively. If it fails, has too many rows or contradicts the notation of an earlier file, it is read again in its
turn, so results and errors do not depend on the schedule.

A `replace` of 5 million rows with 1% changes, from the command to its checkpoint, took 4.7, 5.6 and 6.9 s with the command and the owner
on the same 4 cores. DuckDB's `MERGE` with a checkpoint, alternating on those cores, took 4.4, 8.8 and 8.1 s. Other work shared the cores.
