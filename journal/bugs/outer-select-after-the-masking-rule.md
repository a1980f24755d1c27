# Three faults of outer `SELECT`s after the new masking rule

**Found by:** A model tester of the masks, who tried to break [that rule](../masking.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An outer `AVG` of 20,000 rates failed after 47 s, also without a mask. It had taken 0.3 s | The search for a common factor gathered every divisor, in quadratic time | It stops once no linear sum is possible |
| A summary showed one record's diagnosis and date through an outer `MIN` and `MAX` | A key rests on nobody, and so did an aggregate of keys | The row is as small as the groups whose keys it describes |
| `HAVING COUNT(*) - 3 = 0`, a flag from `CASE`, and `COUNT(CASE WHEN n = 3 ...)` revealed a count | Every comparison with 0 was exempt, and a count ignored its operand | Only a plain aggregate is exempt, and a count rests on its formula |

A second tester broke the first fixes of the last two. They took any nonzero value without patients for a key, which missed the age 0 and a key
inside a `CASE`, and omitted `SUM(1)`. A trace now says whether it reads a key. An aggregate with a `FILTER` on a count is no plain one either.

**Tests:** `sum_of_rates_with_different_divisors_is_abandoned_after_a_few`, `row_that_a_condition_selects_rests_on_the_tested_values`.

**Cost:** Under a mask, `WHERE rate > 0` omits a row whose rate would have been shown as masked.
