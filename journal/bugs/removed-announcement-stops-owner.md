# An owner aborted or stopped publishing after a recovery removed its announcement

- **Found by:** A developer, from an abort that a model tester of recovery had shown
- **Symptom:** `RestoreAttribute` removes an announcement that no root commits to. A backfill that was queued then sliced out of
  range, which aborts the owner. A root that was already built was submitted and rejected for good.
- **Cause:** The publisher assumed that its announcements only grow within one history.
- **Fix:** It discards its head, with the backfill, when the announcements do not extend those that it saw last. The queued job no
  longer indexes past them, and loads stop waiting for the removed attribute.
- **Tests:** `queued_backfill_survives_the_removal_of_its_announcement`,
  `owner_replaces_a_root_whose_announcement_a_recovery_has_removed`. Both use a real owner and a mock coordinator. The race was
  not reproduced with separate processes.
- **Cost:** That owner rebuilds its views, and answers nothing meanwhile. A load that is already waiting for the attribute times
  out, and must be repeated.
