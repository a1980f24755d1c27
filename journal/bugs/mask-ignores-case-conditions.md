# An outer sum of a `CASE` revealed a masked count

- **Found by:** a model tester of answers.
- **Symptom:** `SUM(CASE WHEN n = K THEN 1 ELSE 0 END)` was masked only for the count of the small group.
- **Cause:** Selections, rejections and `CASE` had three rules. Two of them united the tested rows, so large groups hid a small one, although their outcomes are known.
- **Fix:** An outer aggregate rests on each test of each row by itself, in any clause and with either outcome. A test that only bounds a count from above rests on that bound,
  unless tests have selected that count's addends: a later tester found the small count with `SUM(n) FILTER (WHERE n = K) < 11`.
- **Limits:** Arithmetic can imitate a test. Resting on every row of every nonlinear formula would mask each mean of rates beside one small group.
  An earlier clause's tests count for all outer groups, because a rejected row belongs to none.
- **Tests:** `mask_hides_which_count_a_small_group_has`.
- **Cost:** A test of a small group's sum or rate masks the aggregate however many large groups it has. With an outer `SELECT`, each group is traced once more for `HAVING`.
