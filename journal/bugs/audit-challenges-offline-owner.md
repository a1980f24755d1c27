# An audit challenged an owner that had crashed

- **Found by:** a model tester of the core (`audit_challenges_offline_owner`).
- **Symptom:** `vfq audit` exited with 4, and answers listed the honest owner as `challenge_overdue`.
- **Cause:** checks ignored why a row proof was missing.
- **Fix:** an owner that is offline between its claim and its proof counts as unreachable. The second time in a session it is challenged, or a liar could evade every check by disconnecting.
- **Test:** `check_challenges_an_offline_owner_only_the_second_time`.
- **Cost:** an owner that disconnects evades single commands, and one more sweep of a continuous audit.
- **Second case:** a model tester of the core dropped the owner's packets instead. Coordinators report `stalled` after 5 s, and close the connection after 20 to 40 s. So once a challenge is overdue, the audit asks for the proof again, and reports a disconnected owner as unreachable. `audit_reports_no_violation_of_a_challenged_owner_that_is_offline` failed before. The challenge itself was [prevented later](silent-link-is-challenged.md).
