# An owner's limits admitted a contribution and refused its row proof

**Found by:** A model's design review.

**Symptom:** With `analyst_scans_per_minute` or `upload_bytes_per_second`, an honest owner was excluded as `no_row_proof`, and
challenged.

**Cause:** The proof was charged as a new scan. A proof above 10 s of the upload allowance could never be sent.

**Fix:** A scan's charge covers its proof for 60 s. Each tree proof covers one row proof of a scan whose attributes a view has. A
proof borrows from the later upload allowance.

**Tests:** `owner_limits_admit_the_row_proof_of_an_admitted_contribution`, `only_the_row_proof_of_a_charged_contribution_is_free`,
`row_proofs_borrow_the_later_allowance_and_refusals_cancel_no_debt`.

**Cost:** An analyst can use a tree proof's credit for another scan on a view's attributes. One proof can exceed the upload burst,
and the owner refuses queries until it is repaid. An owner with over 10 s of debt still refuses proofs, and is excluded.
