# A large result at a pin never arrived over a slow link

- **Found by:** a model tester of limits.
- **Symptom:** 2 MB on 0.8 Mbit/s failed after 120 s without any owner's result, and the error blamed the owners. A study of 32 tables on 4 Mbit/s finished none.
- **Cause:** The coordinators' frames share the link, so all were incomplete when the lane gave them up after 7 s. Each round asked all missing owners again.
- **Fix:** If a round saturates the link and lacks most results, the next asks half as many owners, who take turns. Its connections are replaced, which cancels the remaining bytes.
- **Tests:** `result_that_is_too_large_for_one_round_arrives_at_a_pin`, `window_halves_only_if_a_saturated_link_loses_most_results`.
- **Cost:** Each halving wastes a round of 7 s: that result took 40 s instead of the link's 20. One owner's result must still arrive within a round.
