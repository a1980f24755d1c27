# The runbook started a coordinator that served a revoked analyst

- **Found by:** A model tester of recovery
- **Symptom:** After `registry recover --missing` lost a revocation, the analyst got answers before `steward recover`.
- **Cause:** The runbook started each coordinator that had a state file. A file that precedes the loss is a prefix of the shortened
  log, so its coordinator cannot detect the loss.
- **Fix:** The runbook starts them with `--await-epoch`, with which only a later epoch supersedes the file.
- **Rejected, not built:** Starting no coordinator would discard the lost roots and suspensions in their files. Closing the registry
  needs a key set with the steward's signature, which the operator of a node lacks.
- **Test:** `coordinators_that_await_an_epoch_serve_no_revoked_analyst`
- **Cost:** One option, which the operator must remove after the recovery.
- **Open:** Without the option, such a coordinator still serves the shortened log:
  `known_issue_stale_coordinator_serves_no_analyst_whose_revocation_is_lost`.
