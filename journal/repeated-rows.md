# Counting each record once

**Problem.** A load was identified by the hash of its bytes. A file that was saved again, sorted, converted to Parquet or
exported with one more day was counted twice, and stored rows cannot be removed. The opposite error is as bad: with few
mapped columns, different patients have equal rows.

## Declarations instead of guesses

Release 0.1.0 guessed from column names and chance tests; the last section describes how. Of 40 small cases modelled on public
bug reports, it gave a wrong value for 25. A corrected claim counted twice even with `--id-column`, because the stored hash
covered the values. Chance "explained" 107 matches, of which 50 were repeats. A weekly refill was dropped because `rx_number`
looked like a record's identifier.

Now a key, a declared action, the same bytes or an exact prefix decides, and every other match is refused. Evidence from the
data can only cause a refusal. The price is that files with few mapped columns and shared dates need an option.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Do different unmapped fields prove two records? | Yes: an export date, or `703.0` for `703`, would count a file twice | Equal values are refused, whatever the other columns hold |
| What does `skip` omit? | All equal rows: a saved `skip` would drop a new claim that equals an old one. Only identical rows: it would no longer settle a changed export date | `skip-equal` and `skip-identical` say which. `skip` is refused where it could mean either |
| A correction without a key | Loading it, which counts it twice | Refused if exactly one stored row has its date and unmapped fields. Applied to undated rows too, this refused a test's file whose only varying unmapped column was an age |
| Keys that 0.1.0 hashed with the values | Refusing every late row of an old date | Hash each unmatched key with each stored row of its date, up to 2^30 pairs. A correction that changes the date is not found |

## The index

An append listed every load and read each one of its date range, at about 1 ms a file: 11 s after 10,000.

| Option | Verdict |
| --- | --- |
| Read the same loads in batches | Still linear. A key can come back with another date, so every append would read all keys, 400 MB at 50 million rows. Not built |
| A hash set in the owner | 400 MB of its 1.25 GB. Not built |
| A Bloom filter for each block | Hundreds of probes give a false positive in nearly every block. Not built |
| Sorted runs on disk, with 42 bits of a hash and a segment's offset in each entry | Chosen: 0.11 s after 10,000 files, and after one |

The index only selects segments, and the rows themselves are compared, so a false positive costs one read. It is a cache that
the command maintains while it holds the owner's load lock. Each run records a digest of the loads up to its end, so after a
restore or a reset it is rebuilt rather than trusted. Runs end at 4 million rows, which bounds a merge.

CPU of the command and its peak memory, after 50 million rows with a key. The figures of 0.1.0 are from another VM and file.

| File | 0.1.0 | With the index | After the change | Change |
| --- | --- | --- | --- | --- |
| 14,000 late rows | 27 s, 1.4 GB | 0.5 s, 0.1 GB | | |
| A growing export | 85 s, 0.4 GB | 163 s, 1.0 GB | 117 s, 1.0 GB | Keep the last batches, instead of reading the file a third time |
| The whole export, shifted by a row | 132 s, 2.2 GB | 435 s, 3.6 GB | 299 s, 1.8 GB | Interpolation search, and no filter when most stored rows match; not measured apart |

The last case is still slower than it was, mainly because it parses the file four times. Spooling the converted batches
would avoid that at the cost of disk space, and was not tried.

## The design of release 0.1.0

| Option | Verdict |
| --- | --- |
| Drop every row that equals a stored one | Loses records. Not built |
| Each load stores its 64 least row hashes, which a new file is searched for | An independent check loaded a year and then its March, and got 10,862 rows for 10,000. Removed |
| Compare the values of all stored rows of the file's dates, and test the matches against chance | Needed 24 scattered rows, or 8 of one date, so fewer counted twice. Used for files without identifiers |
| A required key column | Exact, but many exports have none, and the default would stay wrong. Kept as `--id-column` |
| A keyed hash of the identifier alone | Would also find corrections, but links a patient's records on the owner's disk. Not built |
| A keyed hash of the whole source row | Needs no names, but misses a record whose export date or status has changed. Half of the choice |
| 48 bits from the identifiers and values, and 16 from the whole row | Chosen then: 8 bytes a row |

### Fingerprints

One comparison runs three times, on the rows that are still unmatched: by whole rows, by identifiers, by values. It
replaced the samples, the byte prefixes and a graph of which load repeated which.

Data cannot tell a claim number that differs from a row number that differs, so the names of columns decide. Only an
identical row with a record's identifier is skipped by itself. A patient can have two identical records, and row numbers
restart, so those matches are errors.

| What I missed | Found by | Fix |
| --- | --- | --- |
| I compared whole rows only if the unmapped columns had told two equal rows apart. A small file has no equal rows, so 2 repeated ones counted twice | Random quarters of a public prescribing export | Always compare them |
| The hash covers the values, so after an export gained a mapped column, one repeated claim counted twice | The independent check | Hash the new rows in the earlier attributes. Where that is impossible, any equal row is an error |
| I skipped a contained file at a significance of 5%. That dropped 30 distinct rows in 16 of 11,760 independent pairs, none in the first 3 seeds | 40 seeds | 5% only refuses; chance is estimated from both sides |

### Chance

| Test | Use |
| --- | --- |
| A row that occurs k times is stored k times with probability at most 1/sqrt(2πk) | At 10^-7. It needs no estimate, and finds a repeated date or file in any columns |
| A row that occurs twice in all is on both sides with probability at most 1/2 | At 10^-7. It found 400 rows among 400,000 new and 10 million stored ones |
| More matches than twice the estimated rate of equal rows | At 5%, for an error. It finds one row if equal rows are very rare |

Comparing only the dates that both sides have makes sparse files look alike, so the dates between those count too.

The price of the third test is refusals. `VFQ_TEST_SEED_COUNT=100 cargo test -p vfq-ingest overlap -- --nocapture` drops no
row in 29,400 independent pairs with the same dates, and refuses 868. In an earlier run, two thirds of the refused pairs
had only one distinct row. Of 200 synthetic daily files without identifiers, with a tenth of their rows late, 2 were
refused. A repetition of 8 to about 20 rows, which used to be skipped, is now an error too.

What remains cannot be decided: a few scattered repetitions, without identifiers, among rows that are often equal.

### Corrections

A new export that omits stored rows and has others may have corrected them, and adding a corrected row counts its record
twice. So that is an error, even with identifiers. A correction that arrives by itself is not noticed.

## Load times

These are single runs, at commit `f67080c`, of `vfq owner ingest --id-column claim_id` on CSV with the nine base columns. The command and the owner
had 4 cores of a heavily loaded 32-core AMD EPYC VM, which they shared with other jobs. CPU and memory are the command's.

| File | Time | CPU | Peak memory |
| --- | --- | --- | --- |
| 50 million rows into an empty owner; 738 MB of rows and 405 MB of index on disk | 108 s | 58 s | 0.9 GB |
| Then 500 new rows of all ten years | 0.10 s | 0.03 s | 0.04 GB |
| 14,000 new rows and 3 repeated ones | 0.56 s | 0.34 s | 0.13 GB |
| The first file, with 500 more rows at its end | 99 s | 117 s | 1.0 GB |
| The first file without its first row, so that every key is looked up | 166 s | 299 s | 1.8 GB |

On that VM, an append of 20 rows without a key took 0.11 s after 10,000 files, and 0.11 s after one file with the same rows.

The reader alone converts 1.6 million such rows a second on one thread. `experiments/duckdb/time_readers.py` compares it with
DuckDB in each format.

```sh
cargo run --release -p vfq-ingest --example print_rows -- FILE --count
```

Without `--count`, the example prints the rows as an owner would store them.
