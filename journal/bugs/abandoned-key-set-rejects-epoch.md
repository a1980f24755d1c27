# A party with the key set of an abandoned history rejected the next epoch

- **Found by:** A model tester of the registry
- **Symptom:** A node never became ready, and blocked the recovery after the next power loss. `join` refused the new file.
- **Cause:** A restored steward starts an epoch with a lower sequence than the lost changes had.
- **Fix:** A checkpoint, a log or a network file of a later epoch replaces a set whatever its sequence, and end indexes do not
  apply to it. A peer's set of a later epoch replaces only a logged one, because an offline change can follow an interrupted
  recovery.
- **Tests:** `scenario_parties_leave_an_abandoned_key_set`
- **Cost:** Alone, this let [replaced nodes sign an abandoned epoch](replaced-nodes-sign-abandoned-epoch.md).
