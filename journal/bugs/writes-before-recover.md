# A coordinator that knew of a loss relayed announcements and steward actions

- **Found by:** A model tester of recovery
- **Symptom:** An owner that announced an attribute before `steward recover` aborted during it. The recovery also declared a view
  again whose retirement was confirmed after the disaster.
- **Cause:** The coordinator refused only roots, so the recovery replaced the other writes with the state of its file.
- **Fix:** It also refuses announcements and the steward's actions. The recovery and revocations go directly to the registry.
  Challenges, their answers and fraud reports still pass, because a refused answer could suspend an honest owner.
- **Test:** `restarted_coordinators_relay_no_announcement_or_steward_action_before_the_restoration`
- **Cost:** After a loss, announcements, view changes and resets wait for `steward recover`.
- **Not done:** `Backfill::build` is unchanged. Only this way to its out-of-range slice is closed
  ([fixed later](removed-announcement-stops-owner.md)).
