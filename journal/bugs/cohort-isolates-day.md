# One cohort statement counted the patients of a single day

- **Found by:** a model tester of the clients.
- **Symptom:** `b BETWEEN a + 3 AND a + 3` on two first dates, and `a >= '2024-03-31'` grouped by month, passed the disclosure limits.
- **Cause:** a test of a minimum becomes counts over open ranges. Each window was checked alone, and no subquery's bound was compared with the groups.
- **Fix:** the limits also apply to the overlap and the difference of two windows, and to what a bound leaves of each group, where both select the same rows.
- **Tests:** `cohort_cannot_isolate_a_day_with_two_bounds_or_a_bound_and_a_group`.
- **Cost:** two windows on the same rows that share their last and first day are refused. Windows on different codes are not compared, so an exposure from day 0 and an outcome from day 1 stay allowed.
