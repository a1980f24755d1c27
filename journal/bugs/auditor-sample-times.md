# An owner could predict the auditor's samples

- **Found by:** A model tester, as a lead
- **Symptom:** An owner sees each sample in its query log, and knew that the scans of the next 9 s would not be sampled.
- **Cause:** Four things. The interval was constant. Samples ran in sequence, so an owner that delayed its row proof suspended all
  of them. A sampled scan counted as the auditor's own for 10 s, in any round. And the sampled round was the first after the
  auditor's last sync or own round, rather than after the sample's time.
- **Fix:** Delays are exponential with a mean of 10 s, cut off at 20 s, and up to 16 samples run at once. A scan is the auditor's own only up to the
  round that it got. Each sample starts with a sync. A uniform jitter was rejected, since it leaves a safe time after each sample.
- **Tests:** `sample_is_equally_likely_at_any_time_after_the_previous_one` fails with a constant delay, and with one sample at a time.
  `auditor_samples_a_scan_again_right_after_it_has_repeated_it` timed out before. No test covers the sync.
- **Cost:** A sync for each sample, and one every few seconds while nobody queries. Without the cut-off, delays reached 87 s
  in the test, which breaks the promised rate. With it, there are about 16% more samples. Pauses for `--cpu-percent` and
  `--bytes-per-second` still follow from the costs.
