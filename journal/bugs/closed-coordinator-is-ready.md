# A coordinator that refused every query reported ready

- **Found by:** A model tester of recovery
- **Symptom:** After a loss of writes, `vfq ready` exited with 0 while each query exited with 5.
- **Cause:** The readiness probe ignored the comparison of the state file with the log.
- **Fix:** The probe fails with the reason of the refusal, which names `vfq steward recover`.
- **Test:** `restarted_coordinators_confirm_no_load_before_the_restoration`, which had waited for the wrong readiness
- **Cost:** A script must not wait for the readiness of such a coordinator before `steward recover`.
