# A revocation was planned on a stale state

- **Found by:** A model tester of the registry
- **Symptom:** `steward revoke` exited 0 and the key kept working (`registry/revocation_planned_on_stale_state`).
- **Cause:** A leader serves its last checkpoint until it signs another, and the steward took that as current.
- **Fix:** The steward replays the log from the snapshot to a signed checkpoint with its own fresh nonce.
- **Test:** `plans_no_change_from_a_checkpoint_that_is_not_proved_current`
- **Cost:** One more seal for each download.
