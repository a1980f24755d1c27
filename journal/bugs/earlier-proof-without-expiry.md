# The proof of an earlier root counted although no checkpoint had expired

- **Found by:** A model tester of the core, in a recorded history
- **Symptom:** An owner with half of the rows was listed as unproved in a query of 3 s. No value was wrong.
- **Cause:** An exclusion moved a quantile, which took another request at a new checkpoint. Every later attempt accepted proofs of
  earlier roots, which the trust model allows only after an expiry.
- **Fix:** Until a checkpoint has expired, only proofs of current roots count.
- **Test:** `owner_proves_its_new_root_if_an_exclusion_moves_a_quantile` failed before.
- **Cost:** In that case, an owner that has appended proves twice.
