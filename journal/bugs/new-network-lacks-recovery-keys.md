# A new network had no recovery keys until a separate step

- **Found by:** A model's review of the trust model
- **Symptom:** Until that step, a thief of the steward's key could add its own recovery keys and keep the network. The key in the
  genesis, which was on disk, could do so for a new party even later.
- **Cause:** `steward create` could not set them.
- **Fix:** It takes `--recovery-keys`. A key that is never stored signs the genesis and the first anchor, which the nodes log at
  their start. Without them, the command prints a note, because the released manual adds them afterwards. Requiring them only in
  a terminal broke the scripts that inherit one, as a model tester found. A recovery key that the command generates was rejected: it would lie beside the key that
  it protects.
- **Tests:** `scenario_recovery_keys_of_a_new_network_replace_a_stolen_key`,
  `scenario_script_in_a_terminal_creates_a_network_without_recovery_keys`
- **Cost:** None. A later key that is stolen can still forge a network for a party that has not seen its replacement.
