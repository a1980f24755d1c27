# `vfq audit --once` exited with 0 although no audit had finished

- **Found by:** A model tester of the core
- **Symptom:** With one revoked owner and all others unreachable, a scheduled audit passed.
- **Cause:** An owner that the log excludes counted as a finished audit.
- **Fix:** It counts as neither finished nor unfinished.
- **Test:** `excluded_owner_does_not_count_as_a_finished_audit`
- **Cost:** An audit of only excluded owners exits with 5.
