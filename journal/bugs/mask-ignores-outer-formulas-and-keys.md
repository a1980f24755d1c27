# Outer formulas, keys and totals of means revealed a small group

- **Found by:** model testers of the clients and of earlier repairs.
- **Symptom:** `SUM(mean) OVER () - mean` printed one patient's amount. `SUM(ROUND(1 / (1 + 9 * (n - 3) * (n - 3))))`, `GROUP BY CASE WHEN n = 3 ...`
  and `PARTITION BY n = 3` confirmed a guess of a masked count. `WHERE n > 1` masked unrelated outer groups.
- **Cause:** Large groups hid a small one in every outer aggregate, unless a listed clause tested it. A nonlinear total never cancelled.
- **Fix:** [Only listed forms are hidden](../masking.md#outer-selects). Keys are tests, and a rejected row keeps its keys.
- **Tests:** `crates/vfq-sql/tests/sql/non_interference.rs`, and three former known issues in `masking.rs`.
- **Cost:** Beside a small group, a sum with weights from keys, a difference of two means of rates, and the aggregates of `GROUP BY n` are masked.
  With an outer `SELECT`, the groups that `HAVING` rejects by a value stay in memory.
