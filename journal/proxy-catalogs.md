# System catalogs in the proxy

## Problem

psql's `\d`, JDBC's `getTables` and every schema browser failed. They send joins over `pg_catalog`, whose text differs between releases of each tool. The proxy recognized four queries by their whole text.

| Option | Result |
| --- | --- |
| Recognize more texts | `\d records` alone sends seven queries, each with variants for the server's version and the pattern. A recognizer that ignores a condition gives a wrong list. Not built |
| vfq's own evaluator of outer `SELECT`s | It has no joins, and is part of what an analyst trusts. Not built |
| DataFusion with a catalog crate | It would be the largest dependency of the program. Not built |
| SQLite in memory, after a rewrite of the syntax tree | Chosen. It applies every condition, and names the table, column or function that it lacks |

The hardest queries are those of policies, publications and indexes, with arrays and set-returning functions. All need a row of a catalog that is always empty here, so they are replaced by a
`SELECT` without tables, instead of being translated.

The first limit was 16 kB of text. A chain of 5,000 casts then took seconds, because each rewrite prints its operand. The limit is now 2,000 tokens.

sqlx was taken for JDBC because both send `DateStyle` and `TimeZone`. Their values differ.

## Time and memory

| Option | Result |
| --- | --- |
| Count SQLite's instructions | The first design. One instruction can compile a regular expression, and preparing a statement counts none |
| A child process with resource limits | It needs a hidden command and a process for each of a tool's queries. Not built |
| One worker thread | One slow query would delay the login of every ODBC connection. Not built |
| Four workers, SQLite's heap limit, and a check of time and cancellation every 10 instructions | Chosen. The heap limit is for the process, so a query that exceeds it is repeated alone before it fails |

SQLite checks only at jumps, so the length of a program and the cost of a pattern have limits too.
