# An honest summary failed verification after a clock was set back

- **Found by:** a model tester of the core.
- **Symptom:** a summary of an answer that was sealed under a fast clock gave exit code 4 for good.
- **Cause:** the verifier required the timestamp of the list of certifiers to follow that of the answer. Timestamps need not ascend.
- **Fix:** only the log sizes must ascend. The earlier timestamp is shown, so revoked keys still cannot vouch for a later time.
- **Tests:** `study_resumes_repeats_its_tables_and_has_a_summary`.
- **Cost:** none.
