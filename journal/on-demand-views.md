# Which views the network learns

## Problem

Standing views run 43% of code-set queries at once, at a mean of 14 MB over 4,000 owners, and 66% of wide queries. A
filtered view makes any of these small. But a declaration makes every owner scan its rows and publish a root, which every
session then fetches and checks. So the policy has to declare what will be used again, and little else.

## Code sets

| Option | Result |
| --- | --- |
| One view by month, sex, age, setting and payer | Not built. It has about 100,000 keys, so by estimate 100 sets take several MB, and one of the two cohorts always has the wrong dimension order |
| Three small views: month with the amount; year, sex and age decade; year, setting and payer | 1.62 MB mean and 2.08 MB at the 90th percentile. 100 sets take 0.47 MB at each owner |

With 300 other on-demand views in the same slots, the mean rises to 1.71 MB, from the longer path to the view.

At first a set was learned only if its first query was expensive. A test showed the gap: a plain count of six codes is
cheap on a standing view, so the cohort that followed had to wait. Now any list of five or more is learned at first use.

## Other shapes

| Policy | Result |
| --- | --- |
| Declare whenever a view would halve the proof and save 600 bytes | Owners of 1 to 5 million rows kept building views under standard traffic alone |
| Declare with a probability proportional to the saving | Not built. It needs no memory, but an analyst cannot predict it, and uniform traffic would fill the budget with views that are never used again |
| Declare at a session's third query of one shape, and only above 1,400 bytes | Chosen. A test shows that standard queries declare nothing at 0 to 50 million rows |

Sweeps and dashboards repeat within a session, so a counter there finds them. A shape that many analysts each ask once is
not learned; the steward can declare it.

A query that must wait used to get the most general view of up to 60,000 cells. Most wide shapes never recur, so that
memory was wasted. The limit is now 1,500 cells, and the 304 views that 1,000 wide queries needed took 0.28 MB.

## Eviction

With the first catalog, the full mix at 300 queries/s declared 2,700 views in 150 s. The limit was 512 views, evicted by
last renewal, and clients renew only after 60 s. So single-use views evicted the code sets, which were then declared again.

Evicting never-renewed views first would not protect a rare set: under a Zipf law over 100 sets, a cohort view of the rarest
is used about every two minutes. So the registry recognizes the three definitions of a code set and evicts them last. The
limit is now 1,024 views. The cell budget fell from 16 million to 1 million, since 16 million cells alone would have
exceeded an owner's 15 MB.

Peak load still declares an estimated 7 single-use views a second: 34% of 21 wide queries.

## Faults found

- A view with an announced attribute could serve a query that does not use the attribute. Once most owners held the
  attribute, the planner would take the view and exclude the others for no reason. Such views are now skipped.
- The comparison with DuckDB failed on its first 320 statements. Patterns on a category with listed values were matched
  against whole values, so `LEFT(payer, 3) LIKE 'c%'` selected nothing. The unit tests had passed.
- Its next 7 failures in 3,000 were errors of the test. It assumed that naming an announced attribute excludes the owners
  without it, but a condition that folds to a constant needs no attribute. It now follows the answer's exclusions, and
  checks that only owners without the attribute are among them.

## Who cross-checks a learned view

Each session used to check its own first answer from a view, for up to 8 MB. With 800 sessions and 300 views of code sets,
nearly every answer at peak load is a session's first, so the learned views would have saved little (by arithmetic).

| Option | Result |
| --- | --- |
| Each session checks a sample of the owners | Not built. `basis` could no longer say what was checked |
| Skip the check once three analysts have reported a pass | Not built. It resists one colluding analyst, but triples the checks |
| **Skip it once the log has one report of a pass** | Code-set answers take 1.70 MB at peak load. This was not measured by itself |

A report is only an analyst's word. So a query that waited for the view, a saved answer and `--cross-check` always check,
and a reported failure overrides every pass.

Code sets also got three of the four on-demand slots to themselves. Their paths no longer grow with single-use views, and
their slot hashes stay the same, which the proof cache needs. A session's waiting queries now share one sync every 0.8 s
instead of each making five a second. Neither was measured by itself.

At first a statement's result was recorded for all its on-demand views, and a pass over three owners spared that session
the check of the other 3,997. The verifier now returns a result for each checked scan, and a pass needs 90% of the owners.

## The cost of a cross-check

At peak load, 60 of 871 first answers took over 20 s. Their median verification time was over 1.2 s, against 0.2 s for
the faster ones, at nearly the same size. The comparison decoded, allocated and sorted every group's key for each owner.
It now decodes a key once, compares by index, and does not hash a proof again.

| `vfq verify` at 400 owners, three alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| 18 saved wide answers | 1,595 to 1,772 ms | 1,124 to 1,366 ms |
| One of them with 160 groups | 174 to 183 ms | 52 to 71 ms |

The rest is decoding each leaf twice. Keeping each owner's totals from the first pass would halve that, for an estimated
100 MB at 4,000 owners and 250 groups. That was not built.
