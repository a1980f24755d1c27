# Many large quantiles took more than five requests

- **Found by:** a model developer, as the remainder of [the fix for 20 groups](quantile-request-count.md).
- **Symptom:** the medians of 50 groups took 7 requests near 10,000.00, and 9 near 300,000.00. A maximum that was ordered by a minimum took 9
  with two groups.
- **Cause:** no boundary was ever removed, so a refinement had only a quarter of the 4,096. And a group whose sort key was known was not
  refined until all sort keys were.
- **Fix:** a refinement drops obsolete boundaries if it needs room. If that will not suffice, the first one, in which up to 128 groups
  still share ranges, uses all the room. A search that cannot end in time counts every value, as one that reached the limit always did.
  Every group that `HAVING` has not dropped is refined. After 12 refinements the client keeps all boundaries, so that a search ends under appends.
- **Tried:** dropping boundaries alone left 6 requests for 80 medians near 10,000.00. Choosing the method by the number of unfinished
  statistics changed it in mid-search, and 14 of 3,000 random searches took 6.
- **Tests:** `medians_of_50_groups_take_five_requests` and `search_continues_in_a_group_whose_sort_key_is_known` failed before.
  `any_number_of_quantiles_takes_five_requests` also checks the values. With 10,000 cases instead of its 200, none took over five.
- **Cost:** larger requests. Over a whole search, 25 medians near 10,000.00 send 7,061 boundaries instead of 5,697, and 50 send 6,908
  instead of 9,083. Dozens of results near 10^10 can now be counted by value, which a large network refuses as too large.
