# A save always failed while a large owner appended

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** with 20 million rows on one core and a load every 3 s, `--save` exited with 5 after four proofs.
- **Cause:** each proof took over 10 s, and the next fresh checkpoint had another root.
- **Fix:** once the number of changed roots stops falling, `--save` prints a fresh answer under the default rule, and then proves that answer, as Python's `save` does.
- **Test:** `defers_the_proofs_of_roots_that_change_during_every_attempt`.
- **Cost:** such an owner computes three or four proofs, and the printed answer is Committed. `--cross-check` still exits with 5.
