# Late certificates discarded their work, and restarted ahead of queries

- **Found by:** A model's review of the design, after runs at full size
- **Symptom:** At peak load, answers became Certified after 28 to 30 minutes or never, and the latency of queries doubled after 20 minutes.
- **Cause:** Certificates ran under `SCHED_IDLE`, which a thread cannot leave. After one period the owner cancelled that attempt, with its finished
  spans, and started again at niceness 3, above the slow lane. Certifiers did the same. The idle threads also took the locks of the reply journal
  and of the feed. Simulated owners on a crowded machine had late periods waived instead, which hid the fault from the benchmark.
- **Fix:** One attempt at niceness 10, in [both parties](../certificate-priority.md). Each span is a job, and its proof outlasts a later failure. The journal
  and the feed are located at normal priority, and read without their locks. The waiver is deleted.
- **Tests:** `certificates_rank_below_both_lanes_and_awaited_row_proofs`, `proofs_outlast_a_failure_but_not_an_upload_that_leaves_the_listing_due`
- **Cost:** A round that shares its core with a prover takes 12% longer, instead of 2% under `SCHED_IDLE` and 53% after the restart.
