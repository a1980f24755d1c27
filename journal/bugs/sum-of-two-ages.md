# A sum of two ages disclosed the count of each

- **Found by:** a model tester of the clients.
- **Symptom:** `SUM(age)` and `COUNT(*)` by day and band of 2 years gave exact counts by day and single age, also from an owner
  with `allow_single_age = false`.
- **Cause:** `narrows_to` ignored measures. A count and a sum are two equations, which determine two unknown counts.
- **Fix:** in a scan that sums `age`, a group with two possible ages counts as a single age. Log replay and the verifiers do not
  use this check.
- **Test:** `test_sum_of_two_ages_by_day_is_refused` failed before. `rule_agrees_with_an_enumeration_of_each_cell` has 1,500 more
  scans, which sum `age`.
- **Cost:** `AVG(age)` is refused beside a single day if a group has two ages, as the decade from 10 has under `age >= 18`. An owner
  with `allow_single_age = false` declines it beside any period, and declines a custom view of that shape. No default view changes.
- **What remains:** the network's limit ignores the measures of a logged view, so that released views keep serving. `vfq view`
  refuses to create one, but an earlier or modified client can (`known_issue_logged_view_sums_no_two_ages_by_day`). With three or
  more ages, a sum still determines them in some cells, such as one with a single record. That depends on the rows, so only refusing
  every `AVG(age)` would prevent it.
