# An owner on a slow uplink never uploaded its answer to a challenge

- **Found by:** A model tester of the core. The two other instances were found by reading.
- **Symptom:** At 200 kbit/s, an honest owner restarted the upload of a 1.3 MB answer forever, and stayed `challenge_overdue`. An
  analyst could not report fraud whose upload took over 5 s. A large merge was never published while one coordinator was down.
- **Cause:** An answer had a fixed timeout, and shared the uplink with its hedged copy. The timeout of a root doubled only if the
  first of both coordinators' errors was a timeout. An analyst got no time for a fraud proof inside a write.
- **Fix:** Roots and answers share `UploadTime`, which doubles after each slow attempt, whatever its error, up to 64 times. An
  analyst's attempt gets 16 times the upload time of the write and its evidence, up to the lifetime of a request.
- **Tests:** `answers_a_challenge_whose_upload_takes_longer_than_the_first_timeout`,
  `timeout_of_a_merge_grows_although_the_other_coordinator_fails_first` and
  `analyst_reports_fraud_whose_upload_takes_longer_than_the_request_timeout` fail without the fix.
- **Cost:** Attempts that time out are still discarded, so the answer can be late. After slow attempts, the owner waits longer for a
  coordinator that ignores the write. Without a registry, an analyst's large report fails after up to 130 s.
- **Failed attempt:** A test of the answer over a `LinkShape` of 43 kbit/s. That simulated link delivers each write at once, so the
  heartbeat closed the connection first.
- **What remains:** An analyst's request expires 60 s after the state that it was signed in, including the upload and the verification
  of its evidence (`known_issue_fraud_report_outlives_the_upload_of_its_evidence`). That is a rule of the log, which monitors replay.
