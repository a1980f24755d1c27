# Analysts' interfaces

Analysts work in Python, R and a browser. The verifier had to stay the one Rust client, masking and CSV had to be the same
everywhere, and no interface could add more than 10 ms to a standard query at 4,000 owners.

## What an interface costs

The floor is one loopback round trip and the conversion of the rows: about 0.1 ms for a standard result (an estimate). The
risk was whatever grows with the owners. A report used to hash all 4,000 roots for its list of included owners. It now
keeps their ids and hashes only when the list is read. That change was made before the first measurement, so its gain alone
is not known.

A query's latency varies by far more than 10 ms, so two series cannot be subtracted. `experiments/interface-overhead`
instead takes, for each query, the caller's wait minus the latency that the Rust client reports for that same query. The
figures include the driver's own decoding.

One 8-core AMD EPYC VM ran everything: `vfq cluster up --owners 4000 --rows 1000..2000 --offline 0.015 --update-rate 70
--registry-nodes 1 --no-audit`, the proxy and the clients, with release builds without LTO. Each figure is the worst of three
runs, in ms. A run has 100 samples of each standard query, and 10 of the large one.

| Interface | Count, 1 row: p50 / p99 | Cohort, 30 rows | Trend, 120 rows | 39,400 rows × 4: p50 |
| --- | --- | --- | --- | --- |
| Python, `rows` | 1.9 / 4.1 | 2.0 / 3.7 | 2.3 / 5.3 | 56 |
| Python, `to_pandas()` | 3.4 / 7.9 | 3.7 / 6.8 | 4.3 / 8.3 | 69 |
| psql | 1.9 / 5.1 | 2.3 / 4.3 | 2.2 / 6.8 | 24 |
| psycopg | 2.2 / 3.2 | 2.4 / 3.7 | 2.7 / 5.6 | 47 |
| R, RPostgreSQL | 4.2 / 9.3 | 4.4 / 9.0 | 5.7 / 10.3 | 242 |
| Console, to the parsed response | 2.5 / 6.7 | 2.9 / 4.8 | 3.1 / 5.5 | 12 (it sends 5,000 rows) |

About 1.7 ms is common to all. It was not profiled; the work that all share is coverage by region and by kind, and freeing
the proofs. The proxy does the same for R as for psql, so the difference between them is R's driver.

Chromium then needs 5, 9 and 16 ms of script, style and layout time to draw the three standard results (medians of
main-thread CPU time, on a loaded machine with 100 owners). Counting that, the console exceeds 10 ms for a cohort and a
trend. It was left so, because a person cannot notice it.

## pgwire: messages, not handlers

`pgwire` 0.45 has a message layer, and a server layer with handler traits. The server layer was the first plan. Reading it
showed that it indexes a client's format codes unchecked, allocates for whatever row count an `Execute` names, accepts
messages of 1 GB, and keeps any number of prepared statements. The release binary aborts on a panic. Bounding these meant
overriding nearly every handler, so the proxy uses only the message layer with a loop of its own. That adds six crates.

## Parameters become literals

A saved answer holds SQL text, which the verifier parses again. Storing values beside the text would have changed the file
format and the trusted parser. So a value is written as a literal at the position of its placeholder token, and the parser
sees an ordinary statement.

The wrong guess was that a literal is always a value. In `ORDER BY $1`, a bound 2 selected the second column. A placeholder
is now rejected as a group key or a sort key.

Drivers ask for types before they bind. Substituting dummy values was considered, but no dummy is valid everywhere. The
parser's own walk over conditions now gives each placeholder the type of what it is compared with.

## Transactions

Drivers send `BEGIN` unasked. Pinning a checkpoint for a transaction would break the 10 s freshness bound, and a later
statement could not remove an owner from a result already sent. So transactions do nothing, isolation levels that promise
a snapshot are refused, and statements share a checkpoint only if they arrive together. An error does not abort the
transaction, because the analyst's next step after a refusal is `SHOW vfq.excluded`.

## Saving after the fact

`vfq query --save` knows in advance that it must cross-check an on-demand view. Python and the console learn of the wish
only afterwards. Checking every answer would add up to 64 MB of proofs to each query of a sweep. The console first ran the query
again, which could save other numbers than the analyst had read. It now [keeps the answer](console.md). In Python the caller already holds the old numbers, so `save` raises an error.

## Text in psql

The proxy cannot tell whether psql writes to a terminal or to a CSV file, so for psql it escapes for both by default.
Other drivers get exact values, since an escaped value would no longer match in a join.
