# Identities of files and keys

Two scripts showed doubled rows with exit code 0: a directory that grows, and a key with a fraction of zeros. Both fixes had to keep
what owners had stored, and a recovery has to repeat old loads exactly. The options were compared by reasoning, and only the chosen
ones were built.

## The files of a load

| Option | Result |
| --- | --- |
| A guard that refuses a load with a stored file | Safe, but `watch` would keep the first part of a paused copy, and never load the others |
| The owner omits the stored files from a load that has the directory's identity | After an undo of the earlier load, the directory would count as loaded, without those rows |
| **The owner names the stored files, and the command sends the others as their own load** | Each file belongs to one load. It costs a second read |

The second read still parses the stored files, because they can decide a column's notation and count for `--expect-rows`.

The list of files is a record beside the load, so the load's format is unchanged. If that record is damaged, only the guard on equal
rows protects its files, until the load is repeated. Releases of format 4 wrote no list. Their loads are found as the first files of
the directory, by time or by name, and a repetition of such a load writes its list.

`watch` first skipped every file of an undone load, so it stored a corrected export without its unchanged files. Skipping them only in a
directory that has all of them is still a guess: the load may have been undone because a part was missing. So `watch` skips a directory
with all those files and no new one, loads a directory in which some were replaced, and refuses the other two cases.

## Keys such as `701.00`

The obvious fix, trimming every zero before hashing, would double all rows of an owner whose exports always had such keys. A setting
for each source would leave old sources unfixed. So the command sends both hashes, and the owner uses the written one only if the
source has it. A key that an earlier release stored as `701.00` therefore still differs from `701`, until a `replace`.

At first a tombstone also counted as having the written key, so `701.00` missed the live `701` even after that `replace`. Ignoring
tombstones would let an old version or a repeated append restore a deleted record. One counts while it rejects the record and `701` has no row.

`2.000` is 2 in a DECIMAL(10,3) export and 2,000 in a German one. The first guess merged two records, and the second would double one.
A refusal only where the source has the key `2` would miss the reverse order, so the reader requires the decimal separator.

## Deletion flags

Treating all spellings of a boolean as equal would delete valid rows: `status=F` would match `N`, and the indicator for "present on
admission" has both `Y` and `1`. So one side must be a word.

## Recoveries

A root with any declared load records the change count up to which the rules of format 4 apply. Before that count, a recovery reads
paths, flags, keys and repeated files as those releases did. It does not list directories as they did, but a load of named files has
the identity of their directory.
