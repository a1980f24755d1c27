# One false record in a histogram deleted result rows

**Found by** a model tester of the verifier (`verifier/lead_false_histogram`, with one patched owner).

**Symptom.** An owner with two rows and no row proof removed result rows of 18,637 and 7,719 records under
`HAVING MIN(dispense_amount) < 20`. In a second mode it kept one record in a range of several values, and forced about 1,300 scans.

**Cause.** Evaluation ignored the histogram key `NULL`, but a histogram of ranges keys NULL as class 0. That class sorted first, so
`MIN` or a low quantile became NULL, and a row whose minimum is NULL was not deciding. Separately, a request for a finer
histogram was made before the proof rule ran, so a record that always caused one was never proved.

**Fix.** A histogram ignores every key whose least value is NULL. From the fifth request of a search, the rule is applied to the
rows that need another request.

**Rejected.** Applying the rule at every request: the honest holder of a maximum would prove up to five times instead of once.
Making the fifth request exact: it would refuse, as too large, honest searches that need six.

**Tests.** `false_contribution_needs_a_proof_or_stays_within_the_bound` (400 seeded statements and lies; seed 92 failed before) and
`false_record_that_prolongs_a_search_needs_a_proof`.

**Cost.** An honest search of more than five requests waits for row proofs at each further one. A lie within the bound can still
move a median, and so prolong a Committed search.
