# A study published a lie after its certifiers had left

**Found by:** A model tester of histories.

**Symptom:** A table had a liar's 500 instead of 0, if a revocation left two certifiers while the study waited for an owner.

**Cause:** A study omits row proofs where it expects attestations, and returned those results when none could come.

**Fix:** A study checks its final answer, whatever led to it. A group that is not Certified, and that ran with fewer row proofs than the study's
options require, runs again with them.

**Test:** `study_has_the_row_proofs_of_a_committed_answer_if_its_certifiers_leave`.

**Cost:** Those statements run twice.
