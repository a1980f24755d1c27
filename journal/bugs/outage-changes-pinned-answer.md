# An outage changed the numbers at a pin

**Found by:** A model tester of the limits, and the promise check (seed 8).

**Symptom:** An owner that stayed offline past a period's deadline became `certificate_overdue`, and answers at a pin omitted it with exit
code 0. A pin that was created meanwhile omitted it for good.

**Cause:** A pin applied every exclusion of the current state. Being overdue is logged, but an outage suffices for it.

**Fix:** From network format 5 on, a pin includes overdue owners. The exclusion had kept a caught liar out, so a row proof takes its place:
a Committed answer needs one from each overdue owner, and a Certified file (version 2) holds one instead of that owner's attestations.

The proof's cells replace the logged ones. The first design required them to be equal, but a liar could then block a study by lying in each
first attempt. A contradiction cannot be reported at once either, because coordinators keep an owner's signature for only 10 s. So the client
asks that owner the statement again. A second lie suspends it, and otherwise the table has the proved values and `values_changed`.

The rule depends on the format of the answer's checkpoint, and not on the file's version, so saved answers keep version 4 and old ones their
exclusions. A pin of format 4 keeps excluding the owners that were overdue at its creation: the first fix included them, and a model tester showed that the
upgrade then changed a count that had always been the same.

**Tests:** `outage_that_makes_an_owner_overdue_changes_no_pin`, which replaces `study_waits_for_an_owner_that_an_outage_has_made_overdue`;
`row_proof_replaces_the_attestations_of_an_overdue_owner_or_suspends_it`;
`owner_that_is_overdue_before_or_after_the_creation_of_a_pin_stays_in_it` and
`row_proofs_replace_the_attestations_and_the_logged_cells_of_their_owner` for both verifiers.

**Cost:** A query at a pin waits for an overdue owner, and fails with exit code 5 until it returns or the steward removes it. A study needs one
row proof of about 40 kB for each statement and overdue owner.
