# A steward that reached only coordinators did not save its views and resets

- **Found by:** A model tester of recovery
- **Symptom:** Once `state.vfq` existed, no view or reset updated it. A disaster with restarted coordinators lost them.
- **Cause:** The fix in `view-overwrites-saved-retirement.md` compared the file with the log only over a direct connection.
- **Fix:** If that comparison is unavailable, the file is still replaced if the session's verified state from before the change has
  the saved catalog, resets, suspensions, announcements and confirmed row counts.
- **Test:** `saves_its_changes_although_it_reaches_only_coordinators`
- **Cost:** The direct attempt still takes its 10 seconds. The comparison is no consistency proof: an owner that has published more
  rows on a shortened log than its saved root had passes it.
