# A quantile timed out while owners appended

- **Found by:** a model tester of the clients.
- **Symptom:** with 40 owners and 70 appends a second, the 0.99 quantiles of 15 groups took 15 and 19 s, and `--save` exited with 5
  after 120 s.
- **Cause:** appends move a rank out of the range that was just divided. Since [the fix for false histograms](false-histogram.md),
  every request from the fifth waited for row proofs, during which still more rows arrived.
- **Fix:** only the requests 5, 9, 17 and so on wait for proofs, besides the last. In one run of the same script on a shared
  machine, the queries took 3.3 and 2.6 s, and the save 6.4 s.
- **Test:** `prolonged_search_does_not_wait_for_row_proofs_at_every_step` failed before.
- **Cost:** an owner that starts to lie late in a search can double its length before it needs a proof.
- **What remains:** those queries still made 16, 13 and 30 requests, row proofs included
  (`known_issue_quantile_takes_five_requests_while_rows_are_appended`).

## Dividing the neighboring ranges failed

A model developer built it, and ran the real planner and evaluator on 15 groups of 2,000 log-normal amounts, with 150 new rows before each
request. Each figure is the mean of 10 seeds, and the boundaries are those of all requests.

| Also divided | Median: requests | Boundaries | 0.99 quantile: requests | Boundaries |
| --- | --- | --- | --- | --- |
| Nothing | 13.9 | 5,601 | 11.1 | 6,781 |
| One range on each side | 11.4 | 7,812 | 11.2 | 16,795 |
| As many as fit in four refinements | 4.2 | 4,124 | 11.8 | 30,877 |

The last form helps dense medians, but sends about five times the boundaries when hardly any row is appended. The tester's statement took
over five requests with every seed and form, because one row moves a quantile in the tail by hundreds of cents. It was not kept.

No choice of boundaries can keep the bound. Each request runs at a new checkpoint, 4,096 boundaries isolate at most that many of an
amount's 200 million values, and an append before the fifth request can move the quantile to any other. Only counting every value is
certain, which can exceed the size limit of an answer that succeeds today. Running all requests at one checkpoint needs a change of the round protocol.
