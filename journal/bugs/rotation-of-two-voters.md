# The rotation of one of two voters stopped the registry

- **Found by:** A model tester of the registry
- **Symptom:** No checkpoint was signed until `steward recover`.
- **Cause:** The steward required only the voters that kept their keys, even if those were no majority. Without a checkpoint, no
  coordinator learned the new key.
- **Fix:** It requires a majority, also before a node moves whose address is logged. With `--offline`, the coordinators poll the
  new key.
- **Tests:** `scenario_one_of_two_voters_is_rotated_only_offline`
- **Cost:** Two voters need a third first, or `--offline`.
