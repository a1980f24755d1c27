# Reading data files

**Problem.** A 50M-row owner must load in 2 minutes on 4 cores, views included. Real exports differ in format, separator,
padding and date spelling, and a silent misread corrupts rows that are immutable once committed.
[repeated-rows.md](repeated-rows.md) covers files that repeat each other.

## Speed

Every format delivers encoded fields. Each column interns them and converts each distinct one once, which is what makes it
affordable to try many date formats and both decimal notations.

The first reader used one thread and reached 0.7M rows/s. I guessed that number parsing was the cost. `perf` showed 38% in
`__memcmp_evex_movbe` and under 3% in parsing. Keeping the empty field out of the hash map gave 1.1M rows/s. The likely
cause, not confirmed with counters: an empty `Box<[u8]>` has a dangling pointer, and a masked AVX-512 load from an
unmapped page takes a microcode assist. Short fields are now packed into integers, so nothing calls `memcmp`.

Roofline, estimated from a profile: `csv-core` takes about 90 ns for a 52-byte row, and nine lookups in cached tables
another 50 ns, so 7M rows/s a core. The reader reaches 2.1M. The largest remaining cost is the lookups, at 35%, which
miss the cache.

Seconds for 10M rows on 4 cores of an AMD EPYC VM, best of three:

| Version | CSV | With timestamps | JSON Lines | Parquet |
| --- | --- | --- | --- | --- |
| Blocks parsed in parallel, then columns interned in parallel | 2.48 | 8.54 | 5.40 | 1.99 |
| Intern a timestamp by its date | 2.36 | 2.41 | 5.30 | 1.98 |
| Parse the next blocks while interning | 1.88 | 2.09 | 4.54 | 1.73 |
| Keep Parquet's dictionary indexes; this build also has link-time optimization | 1.67 | 1.67 | 4.19 | 0.53 |
| DuckDB 2.0 | 1.24 | 1.37 | 1.54 | 0.09 |

I expected JSON Lines to have the worst gap. It was Parquet, at 19 times, because the library's column reader clones a
reference-counted value for each row. It is still 6 times: DuckDB leaves dictionaries unexpanded to the end, while an
owner stores a value for each row. That is 3 s of a 50M-row load, so I stopped. The whole load from CSV took 42 s, with
38 s of CPU in the command and 66 s in the owner.

## Libraries

- `csv-core` instead of `csv`, which has no limit on a record's size and returns the rest of the file as one field after
  an unclosed quote. In an unmapped column that would drop rows silently.
- `csv-nose` detected the delimiter at first. It took 12 of the 13.6 ms for a 663-row file, and failed on four variants
  of a pipe-delimited claims file. The column names are known, so trying six delimiters on the header is exact.
- `chrono` with a list of formats instead of `qsv-dateparser`, which by its documentation converts to UTC (moving an
  evening visit to the next day), reads bare digits as Unix time, and guesses a century.
- `parquet` without Arrow, for its build time. It panicked on 30 of 17,852 files with one or two flipped bits, so its
  panics are reported as damage, and `watch` loads each file in a child process.
- `serde_json` with `RawValue`, so that a number keeps its digits.

## Ambiguity

A column's own values decide day order and decimal separator. The evidence must be syntactic: `1.234` has too many places
for an amount with a decimal point, but treating that as evidence for a decimal comma would store 1234.

A totals row whose label was in an unmapped column loaded as a record. Skipping every row that says "total" would drop a
total hip replacement, and arithmetic alone would drop the last of 30, 60 and 90 days. So only a last row whose sole text
is such a label is skipped, and every other suspect is an error with an option that settles it.

Two kinds were still loaded. A subtotal such as `Ann Total` passed if another column, such as the currency, had text too.
And Parquet had no label check, so converting a spreadsheet made records of its totals row and its empty rows. That showed
when 139 CSV variants were converted with DuckDB, pandas, Polars and PyArrow, to 520 files. Parquet now has the same checks.
Its reader fell from 8.9 to 4.2 million rows/s on one thread, measured on different VMs, which is still seven times the
rate at which an owner stores rows.

Lists of words missed `EOF`, `TRL` and `Net billed`. So footers are now also found by shape: which columns are filled, and which
have a digit, in every row above. Refusing every last row without a date or a code would be simpler, but refuses small files
whose last record has one NULL. Tracking JSON's unmapped keys by position refused objects with optional keys, so only the first counts.

Two stray quotes form a valid field, which loaded 1,000 rows as 200. Counting delimiters on a field's later lines alone would
refuse addresses, so such a line must also have no text where the record has a mapped number, date or code.

## Variants

Of 328 generated variants of five files (two synthetic, three public exports), 256 gave the expected rows, 16 gave the
intended other rows, and 54 were rejected with a cause. Two gave other dates, because they rewrite timestamps with another
offset and the written date is stored; `--time-zone` now converts those. The three exports, converted by DuckDB, pandas
and Polars into 18 files, were all recognized as the same rows, one of them only with `--time-zone UTC`.

A second run, of 334 variants with a key, footers and zones in place, found no misread. It found that `201410.0` and
`2.01410E+05` were rejected as dates, which now load.
