# Finalizing a masked file of version 1 hid its sums

- **Found by:** a model tester of earlier repairs.
- **Symptom:** After `vfq finalize`, each `SUM` and `AVG` of a masked pending file of `42ba8e10` was `NA`.
- **Cause:** Only the file's version said that its mask counts zeros, and finalization writes the old plans in the current version.
- **Fix:** Version 2 records `has_earlier_mask`. Writing version 1 again would leave no room for row proofs or a rotated key.
- **Tests:** `file_of_version_1_keeps_its_mask_when_it_is_rewritten`.
- **Cost:** One byte in each file.
