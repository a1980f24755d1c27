# Costly row proofs of four analysts delayed all others at that owner

- **Found by:** the model that fixed [the threads' queue](cheap-proofs-behind-costly-ones.md).
- **Symptom:** a proof of a code list waited for one of four proofs of whole tables.
- **Cause:** an owner has four slots for each coordinator, and cannot preempt a proof.
- **Fix:** a proof starts in an extra slot if every running one has over eight times its estimated cost. A fixed threshold would not do, since all proofs of a large owner exceed it.
- **Tests:** `costly_proofs_of_four_analysts_leave_a_slot_free`.
- **Cost:** the costly proofs share the processor with the extra one. An analyst's cheap proof still waits for that analyst's own earlier ones.
