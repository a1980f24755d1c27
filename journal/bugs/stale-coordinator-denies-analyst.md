# A stale coordinator denied a new analyst

- **Found by:** a model tester of histories (`history/stale_coordinators_deny_new_analyst`).
- **Symptom:** exit code 1 instead of 5 during a partition.
- **Cause:** admission ignored the age of the coordinator's state.
- **Fix:** with a state over 10 s old, an unknown key is refused as "not ready". A revoked key is still denied: the first version of the fix missed that, and failed `keeps_a_revocation_and_all_rows_when_a_forced_recovery_loses_writes`.
- **Test:** `does_not_deny_an_unknown_key_while_its_state_is_stale`.
- **Cost:** a key that is not enrolled gets exit code 5 during an outage. In the first 10 s of one, a new analyst still gets 1.
