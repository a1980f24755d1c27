# An outer sum of a `CASE` revealed a masked count

- **Found by:** a model tester of answers.
- **Symptom:** `SUM(CASE WHEN n = K THEN 1 ELSE 0 END)` was masked only for the count of the small group.
- **Cause:** Selections, rejections and `CASE` had three rules. Two of them united the tested rows, so large groups hid a small one, although their outcomes are known.
- **Fix:** An outer aggregate rests on each test of each row by itself, in any clause and with either outcome. A test that only bounds a count from above rests on that bound.
- **Limits:** Arithmetic can imitate a test. Resting on every row of every nonlinear formula would mask each mean of rates beside one small group.
- **Tests:** `mask_hides_which_count_a_small_group_has`.
- **Cost:** A test of a small group's sum or rate masks the aggregate however many large groups it has. With an outer `SELECT`, each group is traced once more for `HAVING`.
