# A grouped quantile took more than five requests

- **Found by** a model tester of answers: `answers/quantile_request_count`.
- **Symptom:** a median by 20 groups took more than five requests.
- **Cause:** with 16 or more groups, a refinement divided each range into only 8 parts.
- **Fix:** a range gets the parts that four refinements need, if all of them fit in the limit of 4,096 boundaries.
- **Test:** `finds_the_medians_of_20_groups_in_five_requests`.
- **Cost:** more boundaries in the last request: by calculation about twice as many for values near 5,000.00.
- **Later:** [many groups of large values](many-quantiles-request-count.md) did not fit, and were fixed too.
