# Reading data files

**Problem.** A 50M-row owner must load in 2 minutes, views included, so the reader needs about 1M rows/s. Real exports
differ in separator, padding and date spelling, and a silent misread corrupts rows that are immutable once committed.

**Speed.** Measured on one core of a shared AMD EPYC VM, on 5M rows with the nine base columns, three runs each.

| Version | Million rows/s |
| --- | --- |
| Intern each column's fields per batch, and parse each distinct text once | 0.67, 0.77, 0.74 |
| Also keep the empty field out of the hash map | 1.16, 0.98, 1.10 |

I guessed that number parsing was the cost. `perf` showed 38% in `__memcmp_evex_movbe` and under 3% in parsing. The
likely cause, not confirmed with counters: an empty `Box<[u8]>` has a dangling pointer, and a masked AVX-512 load from an
unmapped page takes a microcode assist. The rest is mostly hash lookups. Interning columns in parallel was not tried.
Parsing once per distinct text is also what makes it affordable to try many date formats and both decimal notations.

**Libraries.**

- `csv-nose` detects the delimiter. It also proposes spaces and slashes, which would split a one-column file of dates, so
  only six delimiters are accepted. The header is the first row that names the most requested columns, which needs no
  heuristic because the names are known.
- `csv-core` instead of `csv`, which has no limit on a record's size and returns the rest of the file as one field after
  an unclosed quote. In an unmapped column that would drop rows silently.
- `chrono` with a list of formats instead of `qsv-dateparser`, which by its documentation converts to UTC (moving an
  evening visit to the next day), reads bare digits as Unix time, and guesses a century.

**Ambiguity.** A column's own values decide day order and decimal separator. The evidence must be syntactic: `1.234` has
too many places for an amount with a decimal point, but treating that as evidence for a decimal comma would store 1234.

**Variants.** Of 74 generated variants of one sample, 42 gave the same rows, 6 gave the intended other rows, 26 were
rejected with a cause, and none was misread. One rejection, `$779.53`, is common in spreadsheets and is now accepted with
a note. A totals row whose label is in an unmapped column would still be loaded as data.
