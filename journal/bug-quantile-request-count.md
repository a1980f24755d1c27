# A grouped quantile took more than five requests

- **Found by** a model tester of answers: `answers/quantile_request_count`.
- **Symptom:** a median by 20 groups took more than five requests.
- **Cause:** with 16 or more groups, a refinement divided each range into only 8 parts.
- **Fix:** a range gets the parts that four refinements need, if all of them fit in the limit of 4,096 boundaries.
- **Test:** `finds_the_medians_of_20_groups_in_five_requests`.
- **Cost:** more boundaries in the last request: by calculation about twice as many for values near 5,000.00.
- **What remains:** many groups of large values do not fit (`known_issue_medians_of_50_groups_take_five_requests`). Counting every
  value in the fifth request would keep the bound, but can exceed the size limit of an answer that succeeds today.
