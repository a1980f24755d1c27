# A fraud report that cannot be uploaded fails every later query

- **Found by:** A model tester of the fixes for slow evidence
- **Symptom:** At 128 kbit/s, with a stored proof of 528 kB, each query exits with 5 after 124 s. `1427fc7` answered those, but
  failed at 256 kbit/s, where the report now succeeds.
- **Cause:** A query waits for the reports of earlier queries, whose timeout [has grown](challenge-upload-restarts.md) beyond
  the query's own.
- **Attempt:** Waiting for a quarter of the timeout. A second model tester found that the checkpoint expires meanwhile and the
  upload still fills the link, so queries also failed at 192 kbit/s. With a short timeout, the process exited before any report
  ended, and the liar stayed active. Undone.
- **Fix:** No query waits for a stored report. Not waiting was not enough, as the attempt showed, so a session uploads each write in
  acknowledged parts. A part has the size that takes 0.1 s at the rate of the previous one, from 2 KiB to 1 MiB. `vfq query` stays
  for up to a second after its answer, and `vfq audit` waits for the report.
- **Rejected:** Uploading only while the session is idle, which starves the reports of a busy proxy.
- **Cost:** A write of 30 kB takes four round trips instead of one.
- **Test:** `stored_fraud_report_blocks_no_query_and_is_logged_over_a_faster_link`, at 128 kbit/s
