# Outer SELECTs

## The problem

Five of 25 published analyses needed a step outside the verified answer: percentiles over owners, shares of a total, `STDDEV` or
weeks from Sunday. A figure computed outside SQL is not part of a saved answer.

## Options

| Option | Result |
| --- | --- |
| DuckDB, linked in | The reference semantics, but an analyst would have to trust a C++ engine many times the size of the verifier. Not built |
| DataFusion or SQLite | Their decimals, division and ordering differ from DuckDB's, so one statement would have two sets of rules. Neither tracks the record counts that masking needs. Not built |
| The existing formulas, on rows instead of groups | Chosen. Operators, casts, conditions, literals and placeholders are shared, and only aggregates and windows are new |

An aggregate and a window are the same computation on a partition of the rows, so both use one function. A grouped `SELECT` keeps each
group's first row, and the parser checks that later clauses read only what the keys determine. A window on `records` becomes an implicit
outer `SELECT`, whose inputs are the largest parts of the output that have no window.

## Details that were not obvious

- A literal must mean what it does in the `SELECT` that computed the column. Otherwise `code = 'e119'` silently matches nothing one level
  up, and a label such as `'Child'` is normalized like a category.
- Keys had the record count of their group, which masking ignored by their term. Through an outer formula they would have been masked. They now have none.
- Welford's update gave 2.0000000000000004 for the variance of 1, 3, 3, 5. Two passes give 2.
- Requiring row proofs for every inner row of a table by owner is the rule that once made the network collapse. So the result is marked as
  resting on owners' own claims instead.
- Owners' weeks start on Monday, so weeks from Sunday were first computed from days. Those count as single days for disclosure, which refused a median age by week. Owners now have a partition for them.
