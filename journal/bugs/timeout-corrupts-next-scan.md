# A scan that timed out was added to the next one

- **Found by:** a model tester of the fixes to rounds. No release has this bug: it came with the deadline of evaluations.
- **Symptom:** after a statement took an owner over 5 s, another analyst's `COUNT(*)` was 1,165,726 instead of 351,615. With row proofs, the honest owner was suspended.
- **Cause:** each thread reuses its totals, and only a complete scan cleared them. The refusal of too many cells cleared them itself, and the timeout did not.
- **Fix:** a thread replaces all its buffers after any evaluation that did not complete. The prover's cancellation keeps no such state.
- **Test:** `scan_after_a_timeout_has_none_of_its_rows`. A first version, with random scans of 100,000 rows, passed without the fix.
- **Cost:** one allocation of the buffers after a failed scan.
