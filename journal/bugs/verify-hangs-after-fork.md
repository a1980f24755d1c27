# `vfq.verify` hung in a forked process

- **Found by:** a model tester of the clients (`clients/verify_hangs_after_fork`).
- **Symptom:** a child never returned from a file with over 64 row proofs, once its parent had verified one.
- **Cause:** the threads of the global `rayon` pool do not survive a fork.
- **Fix:** each verification has a pool of its own.
- **Test:** `test_verifies_several_batches_of_row_proofs_in_a_forked_process`.
- **Cost:** starting its threads.
