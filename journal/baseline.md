# The baseline

The tag `baseline` is commit `38a4ce7fde0d73da70048d3a0be188a1ef68050b`. Later speed work is measured against it.

## Figures

One machine with 32 cores, 4,000 owners of 1M rows, 70 updates/s, 1.5% offline, 800 sessions, standard class, seed 778.
The commands were `vfq cluster up --owners 4000 --rows 1000000..1000000 --update-rate 70 --offline 0.015` and
`vfq bench --classes standard --find-max-rate --rate 200 --warm-up 3 --seconds 15`.

| Highest sustained rate | p50 | p99 | Proofs | Verification | Sync for each query | Coverage |
| --- | --- | --- | --- | --- | --- | --- |
| 350 queries/s | 179 ms | 308 ms | 1.80 MB | 11.6 ms | 0.07 MB, 7.5 ms | 98.50% |

The goals for a first version were 100 queries/s, 3 MB and 10 ms. **Verification misses by 16%.** The tag stays
on this commit, so that it measures the work since. [A new record format](verification-speed.md) later met the limit.

## Verification time in a running cluster

A loop over the same proofs suggested 7 ms. Sessions were far slower, and each row below is one attempt to close that
gap. All ran at about 100 queries/s against 4,000 owners on this machine. One binary varied from 11.3 to 12.6 ms between
runs, so a gain under 10% is not established.

| Change | Verification, ms | Kept |
| --- | --- | --- |
| Start | 14.3 | |
| Inlining and one code generation unit, together with a 50 ms batch interval | 12.5 | The former |
| Gather row counts and slot hashes in one pass over the owner table, and pad hash batches to 4, 8 or 16 lanes | 11.7 | Yes |
| Compile for `x86-64-v3` | 10.9, 11.0, 10.9 against 11.7, 11.7, 11.4 | No: the binary would not run everywhere |
| Give the sessions 10 cores of their own | 11.7 | No |
| A 100 ms batch interval, to lower the machine's load | 11.4 | No |
| Tabulate the groups of a cohort's leaf | 11.9 against 11.3; cohorts gained 4% relative to counts | Yes, but it should go unless a steadier benchmark shows a gain |
| Touch each proof's cache lines ahead of parsing, and halve the hash buffer | 11.1 against 11.0 | No |

Two guesses were wrong. The machine's own load is not the cause: 10 queries/s also gave 11.6 ms. Neither are cold proof
bytes. What remains is bit-level decoding with data-dependent branches, which a loop over the same proofs probably
flatters, because the processor learns them. The next things to try change the format: byte-aligned inner records and
fixed-width columns in the most used views. [The tree journal](tree-layout.md) measured the latter at 4 to 11%.

## The wait for a new view

| Rule for ending the wait | Result at 4,000 owners |
| --- | --- |
| After 15 s, once no owner has published for 2 s | 23 s on separate machines. An owner returns from an outage about every second and then builds the view, so a pause is rare |
| After 13 s, once the planner accepts the view | 14.6 s on one machine. But when builds were slow, 19 of 20 queries were refused: the planner accepts an overdue view at the threshold itself, and some owners with the view are offline |
| After 13 s, once the share is halfway between the threshold and 1, or at a pause (kept) | 16.7 s on one machine, and 24 of 24 queries answered while builds were slow |

The price is that a first answer can leave out about 1% of owners that are healthy but still building. It lists them.

## Why the full mix fails

Standard traffic alone meets its p99 on separate machines. The full mix does not, in either of two runs.

- At 1,000 owners, two thirds of wide statements had no standing view. They declared 2,700 views in 150 s and evicted
  the code sets' views. That led to [the catalog search](catalog.md) and to evicting code sets last.
- At 4,000 owners with those changes, code sets still averaged 21 MB and none of their cohorts was answered, so their
  views were not usable. Many analyst machines had no idle CPU, and 2,500 queries failed for lack of a fresh checkpoint.

The likely cause was not confirmed by a profile. About 7 single-use views a second remain (estimate), each owner
evaluates every pending filter on every row, and 100 simulated owners share 4 cores. On one machine, 24 views at once
took up to 89 s. Meanwhile each waiting query syncs every 200 ms and passes over all owners. To try next: build reusable
views before single-use ones, share filter evaluation among pending views, limit declarations across the network and
refuse the excess at once, and let a session's waiting queries share one poll.

## Checking answers

The row scan interprets the SQL syntax tree and shares nothing with the planner, so it also checks the parser. It
evaluates each single-column subexpression once for each distinct value. Two answers over 12 billion rows took 35
CPU-minutes, so a run checks only two answers of each class by default.
