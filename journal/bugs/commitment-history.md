# A clock step or a power loss dropped versions of the last 24 hours

- **Found by:** A model tester of the owner.
- **Symptom:** Row proofs at those versions were refused as unknown.
- **Cause:** The history was rotated by the wall clock, so a step and its correction deleted both files. It was never synced, and
  not written at all while the disk quota refused loads.
- **Fix:** It is rotated by the registry's clock, and may use the journal's reserve. The journal completes and syncs it before it
  drops a version.
- **Test:** `time_in_the_future_does_not_drop_the_older_file`, `version_that_has_left_the_journal_stays_provable_after_a_power_loss`.
- **Cost:** Up to three syncs at each start and compaction. A backup of `rows` alone still lacks the history,
  so [the analyst supplies the root](restored-owner-lacks-versions.md).
