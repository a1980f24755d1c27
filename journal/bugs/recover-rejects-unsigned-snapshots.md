# A node lost during an upgrade from 0.1.0 or `d04b6dd` prevented a recovery

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After the upgrade's reboot, two intact nodes of three waited for `steward recover`, which rejected their logs.
- **Cause:** Those releases stored snapshots without a checkpoint, and no copy exists before the upgrade.
- **Fix:** An unsigned snapshot counts if a majority of the voters' logs has one of the seals that follow from it.
- **Tests:** `unsigned_snapshot_of_a_release_is_authentic_only_if_a_majority_has_a_later_seal`.
- **Cost:** None.
