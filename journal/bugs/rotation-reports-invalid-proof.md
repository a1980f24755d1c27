# An honest owner was listed as `invalid_proof` during the rotation of its key

- **Found by:** A model tester of the core
- **Symptom:** Three queries of a fault run excluded an owner as `invalid_proof`, each during the rotation of that owner's key.
- **Cause:** A coordinator checks a connection's key every 2 s, and forwarded the replies of a replaced key until then. By reading, the
  leader checks such a result against the new key in the round's state, and reports its owner as invalid.
- **Fix:** The first reply of a key that is no longer enrolled closes its connection, so the owner is `offline` until it restarts.
- **Test:** `forwards_no_reply_of_a_replaced_owner_key`. On real processes, the queries right after three rotations listed `invalid_proof`
  before, and `offline` after. The tester's fault run was not repeated.
- **Not examined:** An owner that restarts with its new key in time to answer a round from before the rotation.
- **Cost:** One key lookup for each message of an owner, not measured. A replaced key stops serving up to 2 s earlier.
