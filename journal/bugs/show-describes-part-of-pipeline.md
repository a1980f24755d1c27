# `SHOW` described the last part of a divided pipeline

- **Found by:** a model tester of the clients.
- **Symptom:** `SHOW vfq.excluded` was empty although the first query had excluded an owner, and `SHOW vfq.result_1` gave a later query's rows. An overflow also divided a pipeline.
- **Cause:** each group replaced the last answer, and an overflow had the SQLSTATE of a limit.
- **Fix:** `SHOW` has no answer after a divided pipeline, and an overflow is `22003`. Keeping every part was rejected, since `executemany` has no bound. The tester's script demands the whole listing, and now stops at the refusal.
- **Test:** `test_show_describes_no_part_of_a_divided_pipeline`, `test_overflow_fails_every_query_of_a_pipeline`.
- **Cost:** only the notices describe the coverage of a divided pipeline.
