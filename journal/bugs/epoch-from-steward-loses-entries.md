# Owners and analysts never followed an epoch from the steward's copy

- **Found by:** A model tester of the registry
- **Symptom:** Owners stayed offline and queries failed, although every server was ready. Monitors could not replay the log.
- **Cause:** That copy had only the state. So the entries since the coordinators' copies were lost, with the tile that proves a
  party's checkpoint, and a sync failed without that proof.
- **Fix:** The steward also stores the blocks that no coordinator has reported, and gives them to the new epoch. If a tile is
  still lost, the sync shows the epoch without a proof: an owner restarts, and an analyst is told to `join`. Accepting such an
  epoch in a session was rejected, because a coordinator could then hide a lost checkpoint.
- **Tests:** `scenario_every_role_follows_every_change`, `scenario_owner_follows_an_epoch_that_has_lost_its_tile`
- **Cost:** While no coordinator runs, up to 4 MiB of each stream for each command.
