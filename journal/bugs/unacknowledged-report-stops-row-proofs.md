# An unacknowledged report stopped an owner's row proofs

**Found by:** A model tester of the core.

**Symptom:** A relay corrupted a tenth of both coordinators' frames for 25 s. Honest owners were still excluded as `no_row_proof` 70 s
later, in 2 of 3 runs, until they restarted.

**Cause:** The owner waited without a timeout for the acknowledgment of each report. One lost acknowledgment blocked all later
heartbeats, and two could hold both upload slots. Pings still worked, so the link never ended.

**Fix:** The owner goes on after 20 s.

**Test:** `gives_row_proofs_again_after_reports_that_get_no_acknowledgment` times out without the fix. The tester's script then
passed in 3 of 3 runs.

**Cost:** None without such a fault. The test takes 40 s.
