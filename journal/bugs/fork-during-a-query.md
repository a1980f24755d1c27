# A Python process that was forked during a query got no answer

**Found by:** A model tester of the clients.

**Symptom:** The child connected again, as documented, and its queries timed out on an idle network.

**Cause:** A child has none of its parent's other threads. It inherited the process's fetch window without the tasks that would return
its permits, or the lazy derivation of the row proofs' generators without the thread that would finish it.

**Fix:** Each process has its own window. The generators are derived when the module is imported, under the GIL, which a fork needs.

**Test:** Both cases of `test_child_connects_again_and_gets_an_answer` fail without the fix. The tester's two scripts pass with it.

**Cost:** `import vfq` takes about 25 ms longer, by the figure of `prepare_generators`.

**Not reproduced:** The tester twice saw a child ignore its timeout, if it was forked just as another thread began the first query.
With the fix, another tester got answers in 160 of 160 such children. A likely cause is one of PyO3's own lazy values.
