# `rotate --reinstate` admitted the revoked key

- **Found by:** A model tester of the operator's tools
- **Symptom:** The stolen key worked again.
- **Cause:** The planner did not compare the keys.
- **Fix:** It requires a new key.
- **Test:** `old_roster_undoes_no_rotation_and_no_revocation`
- **Cost:** A party that was revoked by mistake needs a new key.
