# A step of a wall clock made the network refuse most queries

- **Found by:** A model tester of the core
- **Symptom:** After the leader's clock went back by 60 s, over 95% of the queries were refused, for four times that step.
- **Cause:** Coordinators compared their wall clock with the seal's timestamp, and took each checkpoint for a backlog.
- **Fix:** They compare their monotonic clock with the registry clock, which a step moves by at most 2 s. That clock skips
  outages, so the age of the latest sealed nonce bounds the delay. The other uses of wall clocks were read: leases and freshness
  only renew early, and the rest is displayed or chooses what to keep in memory.
- **Tests:** `scenario_steps_of_wall_clocks_delay_no_round`, `first_nonce_after_an_outage_of_the_registry_ends_the_delay`,
  and on request `test_queries_succeed_after_the_clock_of_the_leader_is_set_back`
- **Cost:** After an outage of 5 to 10 s, rounds that precede the first sealed nonce reach owners only on request.
