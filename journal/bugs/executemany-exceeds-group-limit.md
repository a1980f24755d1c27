# executemany failed on the limits of a group

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** 60 valid queries of 20 scans each failed with `54000`.
- **Cause:** a pipeline was divided only by its numbers of queries and bytes.
- **Fix:** a group that exceeds any limit is halved until it fits, unless it is a JDBC string.
- **Test:** `test_divides_a_pipeline_that_exceeds_the_limits_of_a_group`.
- **Cost:** up to six failed attempts for each group. The parts can have different checkpoints and owners.
