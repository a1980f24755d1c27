# The auditor sampled its own rounds

- **Found by:** A model tester of the verifier (`verifier/auditor_samples_own_rounds`).
- **Symptom:** During a sweep, 0 or 1 of an analyst's scans were sampled in 100 s, instead of about 10.
- **Cause:** The auditor took the next round, which was nearly always its own. A round names no analyst.
- **Fix:** It remembers its own scans for 10 s, and waits for a round with another. That alone gave 5
  samples, because the 10 s began after each sample; they now begin at its start.
- **Test:** `auditor_samples_none_of_its_own_scans` failed before.
- **Second fix:** Later runs of the reproduction had 2 to 9 samples. The auditor polled the round that its own state closes, and its
  next own round then moved that state past the analyst's. It now asks for the round after each own one, and had 9 samples on the cores
  where it had 2 or 3. Letting samples bypass the queue of the throttle was tried first, and gave 3 and 6.
  The test is `auditor_samples_a_round_between_its_own`.
- **Cost:** It downloads its own rounds while it waits.
