# A saved answer stopped verifying after a new epoch

- **Found by:** Model testers of the operator's tools and of the registry
- **Symptom:** `vfq verify` exited 4 if the coordinators had restarted, if `steward recover` was interrupted
  (`operator/epoch_saved_answer`), or if the steward later continued from a backup.
- **Cause:** The trust file ended the lost key set at the largest size that one run of the command had seen.
- **Fix:** The steward gives that key set no end. A first fix, in the verifiers,
  [made replaced keys valid again](epoch-revalidates-keys.md).
- **Test:** `verifies_an_answer_at_a_lost_checkpoint_that_no_coordinator_remembers`, `both_apply_the_limits_of_the_trust_file`
- **Cost:** Whoever holds a majority of the abandoned history's last keys can sign a checkpoint of any size for an offline
  verifier, not only a small one. Sessions reject earlier epochs as before.
