# An owner avoided suspension by withholding a second proof

- **Found by:** A model review of the trust model
- **Symptom:** A shared row proof contradicted an owner. It then gave no separate proof, so no report followed.
- **Cause:** A report was public, and a shared proof holds the analyst's other scans.
- **Fix:** Evidence [no longer enters the log](leader-forges-suspension.md), so the shared proof is the evidence, and the second request is gone. Nodes verify it as a query does, at the
  claim's root. Answers still keep only their own cells.
- **Tests:** `contradiction_in_a_shared_proof_suspends_an_owner_that_gives_no_other` failed before the fix.
  `altered_shared_proof_is_no_evidence_against_an_honest_owner` tries to frame an owner.
- **Cost:** Registry nodes see the liar's cells for up to 47 other scans. Fraud files have version 4, and unreported proofs version 3.
