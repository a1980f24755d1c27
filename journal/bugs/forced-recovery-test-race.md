# The test of a forced recovery failed under load

- **Found by:** A model developer, once, on a loaded machine. That run's output was not kept.
- **Symptom:** The test's steps passed over 200 runs on loaded cores. With random pauses of its servers of up to 4 s, 3 of 24 failed.
- **Cause:** The test stopped r0 without waiting until that node had the enrollments, so more was lost than it expected. It also
  assumed that both coordinators had the revocation, and that no steward command exits with 5 while two of three nodes run.
- **Fix:** It waits for both conditions. The product is unchanged. A first version also repeated commands after exit code 5, and
  then waived a line of the report. A second model found that less strict than the original, so both were removed. A long stall of
  one of the two nodes can therefore still fail the test.
- **Test:** `keeps_a_revocation_and_all_rows_when_a_forced_recovery_loses_writes`
- **Cost:** None.
