# A quantile timed out while owners appended

- **Found by:** a model tester of the clients.
- **Symptom:** with 40 owners and 70 appends a second, the 0.99 quantiles of 15 groups took 15 and 19 s, and `--save` exited with 5
  after 120 s.
- **Cause:** appends move a rank out of the range that was just divided. Since [the fix for false histograms](bug-false-histogram.md),
  every request from the fifth waited for row proofs, during which still more rows arrived.
- **Fix:** only the requests 5, 9, 17 and so on wait for proofs, besides the last. In one run of the same script on a shared
  machine, the queries took 3.3 and 2.6 s, and the save 6.4 s.
- **Test:** `prolonged_search_does_not_wait_for_row_proofs_at_every_step` failed before.
- **Cost:** an owner that starts to lie late in a search can double its length before it needs a proof.
- **What remains:** those queries still made 16, 13 and 30 requests, row proofs included
  (`known_issue_quantile_takes_five_requests_while_rows_are_appended`). Dividing neighboring ranges was not tried.
