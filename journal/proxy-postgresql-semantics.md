# Where the proxy follows PostgreSQL

## The problem

`ROLLBACK` kept a `SET`, so a pooled connection inherited `min_cell_count = 0`. And `ROUND(rate::numeric, 6)` gave 0.000 for
0.000187, because DuckDB's `NUMERIC` has three fractional digits.

## Transactions

| Option | Result |
| --- | --- |
| Abort a transaction at any error, as PostgreSQL does | psycopg opens a transaction by itself, so `SHOW vfq.excluded` after a refusal would fail |
| Abort only a transaction that has changed a setting | Built first. It broke two existing tests of the documented use: `SET vfq.min_coverage`, a refusal, `SHOW` |
| Never abort, but roll back a `COMMIT` that directly follows an error | Chosen. A program for PostgreSQL runs nothing between an error and the end of its transaction, so it sees PostgreSQL's settings. A program that continues keeps its own |

The 16 sequences of `test_settings_follow_transactions` give the same setting on PostgreSQL 15.

## Rounding

| Option | Result |
| --- | --- |
| Keep all digits in every interface | The command line would differ from DuckDB, and old saved answers would change |
| Refuse the cast | It is PostgreSQL's only way to round a double |
| Rewrite the cast in the statement's text | It changes error positions and the names of outputs. With a fixed scale, ties such as 45.675 round down, because the double is below them |
| A dialect, in which casts and `ROUND` use a double's first 15 digits | Chosen: one operation in the plan, which only the proxy selects |

126 statements in PostgreSQL's spellings ran on PostgreSQL 15 and through the proxy, on 14,139 rows. 74 gave equal values, and the
proxy refused 43. The other nine were integer division (3), normalized literals (3), division by 0, NULL under `DESC`, and `1_0`,
which only later versions of PostgreSQL accept. Released programs rely on the first four, and PostgreSQL's results there are a rate
of 0, a count of 0, an error and a ranking that starts with NULL. So they stayed at first, and the manual listed them.

## Division and order

A listed difference is still silent, so a later round removed them.

| Option for `/` on integers | Result |
| --- | --- |
| Keep the fraction, and refuse what looks like SQLAlchemy's `//` | The earlier design. It went by white space and letter case, and missed every other client |
| Truncate | Each released program that computes a rate would silently get 0. Not built |
| Refuse only a quotient with a remainder | A program would fail when the data change, and the error would reveal masked counts. Not built |
| Refuse by type, before any owner is asked | Chosen. Neither kind of program gets another number than it expects |

`SUM(age) / COUNT(*)` is refused too: it truncates if the column is an `integer`, and not if it is a `bigint`. A sum of counts is
`numeric` in either case, so `n / SUM(n) OVER ()` works.

Everything else follows PostgreSQL, where a refusal would break each `ORDER BY ... DESC`. Normalized codes stay, as the input function of their type.

3,006 random statements with nested arithmetic, casts, percentiles, windows and NULL keys ran on PostgreSQL 15 and through the proxy, on 120 rows.
2,375 were equal to 11 digits (6 with `REAL`), and none differed. 602 were refused as integer division, 27 divided by 0 on both, and 2 did so only
in the proxy, in an inner output that PostgreSQL never evaluates.
