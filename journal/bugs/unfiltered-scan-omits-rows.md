# An owner could omit rows from a scan without a filter

**Found by** a model's design review.

**Symptom.** In a round, an owner could report fewer rows than its root commits to, without a row proof.

**Cause.** The decoder checks only that a total does not exceed the row count.

**Fix.** Such a contribution needs a row proof, which then convicts its owner. Rejecting it in the decoder would invalidate the evidence.

**Test.** `unfiltered_scan_that_omits_rows_needs_a_proof`.

**Cost.** One sum over the included owners for each scan without a filter.

**What remains.** With a filter, an unproved owner can still under-report, or add 5%. Only a proof from every owner closes that: 300
queries a second times 4,000 owners is 1.2 million proofs a second, which is 120,000 cores at 0.1 s each. Asking for the complement
does not help, because the liar moves rows into it.
