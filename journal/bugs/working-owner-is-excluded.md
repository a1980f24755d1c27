# One analyst's work excluded a healthy owner from other analysts' answers

**Found by:** A model tester of the system at its limits.

**Symptom:** While an owner evaluated one analyst's long call, or uploaded its large result, a quarter to a half of another analyst's
counts listed that owner as `stalled`, with exit code 0.

**Cause:** Only a progress report made clients wait. A reply cleared that mark, and the waiting lanes returned to an overdue time whose
grace period had long ended. Parts of a large reply never set it. An owner with a backlog also started each lane just before its deadline.

**Fix:** Replies and parts are progress, and queued cost and arriving bytes [explain a delay](../late-owners.md). A started lane gets at
least 2.5 s. The fast lane is silent for at most 100 ms instead of 200.

**Tests:** `owner_that_works_off_a_backlog_is_not_excluded`, `reply_is_progress_on_the_overdue_requests_behind_it_for_300_ms`,
`bytes_explain_a_delay_at_the_minimum_rate_and_up_to_the_size_of_an_honest_reply`,
`owner_whose_work_explains_its_delay_is_awaited_for_9_s_and_never_excluded` and
`lane_that_starts_shortly_before_its_timeout_has_time_to_finish`.
`owner_that_fakes_progress_fails_no_query_and_leaves_the_p99_intact` tests the limits.

**Cost:** A changed status in `vfq/5`. A query behind a backlog waits up to 9 s in each of two rounds, and then fails with exit code 5.
The delay budget refills by 0.25% instead of 1%, but is charged only until the reply.
