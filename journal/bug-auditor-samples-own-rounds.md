# The auditor sampled its own rounds

- **Found by:** A model tester of the verifier (`verifier/auditor_samples_own_rounds`).
- **Symptom:** During a sweep, 0 or 1 of an analyst's scans were sampled in 100 s, instead of about 10.
- **Cause:** The auditor took the next round, which was nearly always its own. A round names no analyst.
- **Fix:** It remembers its own scans for 10 s, and waits for a round with another. That alone gave 5
  samples, because the 10 s began after each sample; they now begin at its start.
- **Test:** `auditor_samples_none_of_its_own_scans` failed before.
- **Cost:** It downloads its own rounds while it waits.
