# The auditor took no samples once owners were large

- **Found by:** A model tester of the core, who checked [the previous fix](auditor-samples-own-rounds.md)
- **Symptom:** With 24 owners of a million rows, the auditor sampled none of 100 scans in 100 s.
- **Cause:** A sample waited in the throttle's queue behind 16 audits of owners, each of which took about 6 s of the CPU limit.
- **Fix:** Samples wait only for their own costs, and take at most half of each limit. Audits of owners wait for all costs. The
  comparison of results costs little, so it runs even if the share allows no row proof.
- **Test:** `sample_does_not_wait_for_the_cost_of_a_sweep` timed out before. `samples_take_at_most_half_of_each_limit` checks the share.
- **Cost:** While other analysts query, a sweep over all owners can take twice as long.
