# A new epoch made replaced registry keys valid again

- **Found by:** A model tester of the registry
- **Symptom:** After any `steward recover`, `vfq verify` accepted a forged answer that replaced keys had signed beyond their end.
- **Cause:** [An earlier fix](epoch-saved-answer.md) made both verifiers ignore the end of every key set of an earlier epoch.
- **Fix:** The verifiers apply every end again. The steward omits only the ends that it cannot know.
- **Test:** `keeps_the_end_index_of_a_key_set_that_was_replaced_before_the_epoch`, `both_apply_the_limits_of_the_trust_file`
- **Cost:** The last key set of an abandoned history still has no end (`known_issue_ends_the_last_key_set_of_an_abandoned_history`),
  and neither have those that a steward from an old backup has missed. Ends that an earlier program stored for an epoch apply again.
- **Why that stays:** An honest answer at a lost checkpoint and a forged one have the same signers, and no surviving log has either.
  Coordinators can lag or restart, so their checkpoints are only a lower bound of the lost size. Any finite end therefore rejects
  some honest saved answers, and still admits forged ones below it.
