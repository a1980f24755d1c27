# A stale coordinator removed the warning of unknown losses

- **Found by:** A model tester of the operator's tools
- **Symptom:** One coordinator lagged, and the disaster destroyed the other. The report implied that no root was lost.
- **Cause:** Any coordinator that was ahead of the log was taken to hold the whole lost history.
- **Fix:** The report omits its warning only if every coordinator has sent a current state that the log lacks.
- **Test:** `reports_unknown_losses_if_a_coordinator_is_silent`
- **Cost:** The warning also appears in some recoveries that restore everything.
