# Counting each record once

**Problem.** A load was identified by the hash of its bytes. A file that was saved again, sorted, converted to Parquet or
exported with one more day was counted twice, and stored rows cannot be removed. The opposite error is as bad: with few
mapped columns, different patients have equal rows.

| Option | Verdict |
| --- | --- |
| Drop every row that equals a stored one | Loses records. Not built |
| Each load stores its 64 least row hashes, which a new file is searched for | An independent check loaded a year and then its March, and got 10,862 rows for 10,000. Removed |
| Compare the values of all stored rows of the file's dates, and test the matches against chance | Needed 24 scattered rows, or 8 of one date, so fewer counted twice. Kept for files without identifiers |
| A required key column | Exact, but many exports have none, and the default would stay wrong. Kept as `--id-column` |
| A keyed hash of the identifier alone | Would also find corrections, but links a patient's records on the owner's disk. Not built |
| A keyed hash of the whole source row | Needs no names, but misses a record whose export date or status has changed. Half of the choice |
| 48 bits from the identifiers and values, and 16 from the whole row | Chosen: 8 bytes a row |

## Fingerprints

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

## Chance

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

## Corrections

A new export that omits stored rows and has others may have corrected them, and adding a corrected row counts its record
twice. So that is an error, even with identifiers. A correction that arrives by itself is not noticed.

## Cost

[docs/ingest.md](../docs/ingest.md#throughput) has the figures. A growing export of 50 million rows went from 164 s of CPU and
0.6 GB to 85 s and 0.4 GB, on another VM and another file, because a digest of its first rows replaces the comparison. One
whose order has changed now holds both sides in memory, and takes 2.2 GB. Comparing a range of dates at a time would
bound that, and was not tried.
