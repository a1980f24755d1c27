# A restored steward kept the coordinators and the epoch of its backup

- **Found by:** A model tester of the operator's tools
- **Symptom:** With the latest `network.vfq` in a restored directory, `owner reset` and `view create` dialed revoked coordinators
  and exited with 5, or with 4 after an epoch (`steward_backup_keeps_old_coordinators`).
- **Cause:** `steward.toml` was updated by the difference from `network.vfq`, which was already the latest. Only `vfq steward`
  commands rewrote `trust.toml`.
- **Fix:** Like other parties, the steward keeps `joined.vfq`, the file from which its configuration was derived. `owner reset`,
  `view create` and `view retire` first update the configuration if `network.vfq` is newer.
- **Test:** `latest_network_file_updates_the_coordinators_and_the_epoch_of_a_backup`
- **Cost:** In a directory of an earlier release, the first such command replaces an edited `coordinators` list.
