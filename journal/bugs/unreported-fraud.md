# A contradicted owner was not reported

**Found by:** A model tester of the verifier, and a model's design review.

**Symptom:** In `verifier/second_attempt_fraud_unreported` and `verifier/timeout_fraud_unreported`, the liar stayed active. So it
did after one failed submission.

**Cause:** Proofs were compared only after all had arrived, reported only in the attempt that fetched them, and submitted once.

**Fix:** Adding a proof to an answer and reporting its contradiction are one step, at its arrival and in each later attempt. The
fraud proof is stored beside the session file until it is logged or rejected.

**Tests:** `reports_a_contradiction_while_another_row_proof_is_pending` and
`next_session_submits_a_fraud_proof_that_has_no_receipt` failed before the fix.
`result_that_contradicts_the_row_proof_of_an_earlier_attempt_is_reported` was corrected after it, and not run without it again.

**Cost:** The directory `SESSION_FILE.unreported` can hold an owner's cells.
