# A fraud report that cannot be uploaded fails every later query (open)

- **Found by:** A model tester of the fixes for slow evidence
- **Symptom:** At 128 kbit/s, with a stored proof of 528 kB, each query exits with 5 after 124 s. `1427fc7` answered those, but
  failed at 256 kbit/s, where the report now succeeds.
- **Cause:** A query waits for the reports of earlier queries, whose timeout [has grown](bug-challenge-upload-restarts.md) beyond
  the query's own.
- **Attempt:** Waiting for a quarter of the timeout. A second model tester found that the checkpoint expires meanwhile and the
  upload still fills the link, so queries also failed at 192 kbit/s. With a short timeout, the process exited before any report
  ended, and the liar stayed active. Undone.
- **Untried:** Submitting stored proofs only after the answer is printed.
- **Test:** `known_issue_stored_fraud_report_ends_before_the_query_timeout`, which compares only the two timeouts
