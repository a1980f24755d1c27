# A costly lane excluded the owners that were still evaluating it

**Found by:** A model developer, while fixing lanes without a deadline.

**Symptom:** An answer with exit code 0 listed a healthy owner as `stalled`, if that owner took longer than the grace period or the
coordinator's 1.5 to 4 s. Large owners were hit first, and in every query that shared the lane.

**Cause:** An owner sent nothing until it had evaluated the whole lane, so it could not be told from a paused one.

**Fix:** The owner reports progress, and coordinators relay that with a flag for lanes that are estimated to take this owner 250 ms
or more. The client waits for the owner if the flag is set or most owners of the lane report progress, unless the other coordinator
reports another failure. After two rounds that the owner did not finish, the query fails with exit code 5.

**Tests:** `owner_that_is_evaluating_a_costly_lane_is_not_excluded` and
`query_fails_if_the_estimated_cost_explains_the_timeout_of_one_owner` fail without the fix.
`waits_for_an_evaluating_owner_only_if_the_lane_is_costly` and `one_coordinator_cannot_claim_that_a_failed_owner_is_evaluating`
test its limits.

**Cost:** Two new messages in `vfq/3`. Such a query takes up to 5 s for each round, and about 10 s to fail. A dishonest owner can
delay or fail the queries of a lane that is costly for its row count, and of the lanes behind it. Together with one of its
coordinators it can do so for any round. The error names the owner.

**Cheap lanes** at first still excluded an owner that alone was late, because its messages equal those of one that pretends to work.

**A later attempt** believed every progress report. The known issue's test then passed, but only because the query failed with exit
code 5, in 3 of 3 trials. The owner of that test merely sleeps, so any owner could fail every query that needs a round in this way. It
makes no claim, so it cannot be challenged either. The attempt was undone. No rule can do better: the client has no result, so it must
exclude or fail, and it receives the same messages in both cases. Waiting longer only moves the time at which that choice is made.

**The fix for cheap lanes** bounds what pretending gains instead. The client awaits an owner that reports progress until the lane is
5 s old, and then excludes it, so no query fails. Each coordinator charges that time to a token bucket of 20 s, which refills by 1%.
Without the bucket, one owner that always replies after 4.9 s would delay every query. A paused owner reports no progress, and costs
only the grace period, as before. `owner_far_slower_than_the_estimate_is_not_excluded` tests an owner that is 2.5 s late. Its earlier
form had an owner that needs 22 s, which no fresh answer can include, and passed only if the query failed.

**That test was wrong at first,** and failed in 7 of 12 concurrent runs. Its hook slept for 2.5 s in one scan of the fast lane, which runs on
the thread of the owner's links. The owner was therefore silent, and is rightly excluded after 1.5 s at both coordinators. A real evaluation
checks its deadline, and moves to another thread after 200 ms. The test now sleeps 100 ms in each of 25 scans, and passed 36 of 36 such runs.
