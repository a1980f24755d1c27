# A grown file cannot restore a load that another lost load follows

- **Found by:** A model tester of the owner's fixes.
- **Symptom:** After the restore of a backup, reloading a grown file and a later file ended with exit code 2 each time.
- **Cause:** The owner knows where a lost load ended only if stored rows follow it. Otherwise it stores the grown file whole, and the
  order of the rows differs from the logged one.
- **Fix:** None: the logged root does not show the boundaries of loads. The error and the manual now name the cause, and say to load a
  copy with only the earlier rows first.
- **Tests:** `known_issue_grown_file_restores_a_load_that_another_lost_load_follows`,
  `refusal_of_a_grown_file_names_the_way_to_restore_its_earlier_version`.
- **Cost:** None.

## A second attempt

An announcement shows where a load ended, and [is now used](restored-file-drops-attribute.md). Three other sources were examined:

- The segments of the logged root. Merges erase their boundaries. And at a boundary, nothing tells whether the same file continued or
  another followed, so stopping there would break the common restore of one growing file with one command.
- Earlier roots, which would verify each prefix. No request returns an earlier log entry to an owner.
- Trying each split against the last root. Salts depend on the row index, so each split hashes all later rows again, and the
  number of orders grows exponentially with the loads.

## A third look, without code

Ingest alone cannot fix this. In the test, the first command sees an empty owner, a file of 30 rows, and a logged root of 33 rows. The
other 3 rows may follow any of the 30, and the root cannot be checked without them. Once they arrive, 31 positions must be tried at up
to 33 row hashes each, which is about 10^12 hashes for a million rows. A fix needs a request that returns an owner's earlier roots, and
a row store that verifies each prefix against them.

## A search, built and measured

`experiments/load-boundaries` searches for the order of the lost loads of two files that each grow daily. It uses the real row hashes
and merge policy, with one merge before each load, and has 1 s for each case. The table counts the restored cases of 10.

| Rows per load | Lost days | Splits at the logged root's segment boundaries | Splits at any row |
| --- | --- | --- | --- |
| 50 to 150 | 2 | 9 | 0 |
| 50 to 150 | 7 | 7 | 0 |
| 50 to 150 | 30 | 0 | 0 |
| 2,000 to 6,000 | 2 | 8 | 0 |
| 2,000 to 6,000 | 7 | 0 | 0 |
| 2,000 to 6,000 | 30 | 0 | 0 |

The first search cannot succeed once a merge has joined two lost loads, which takes at most 48 loads or about 16,384 rows. More time
would help the second only for the fewest days: 7 days of 100 rows have C(699, 6)^2, or over 10^28, orders. So no search against the last
root fixes the bug, and the partial one was not added to the product.

The estimate of 10^12 above is too high for a single split, since the rows after it have the same indexes wherever it is. That does
not help with several splits. Reading the owner's earlier roots was not tried. The log has no index by owner, so that takes a scan of the
whole log or a new registry service.
