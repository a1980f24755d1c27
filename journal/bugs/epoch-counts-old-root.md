# The first answer of a new epoch lacked confirmed rows

- **Found by:** A model tester of the operator's tools
- **Symptom:** After `steward recover`, an answer counted 500 of 1,000 confirmed rows with full coverage
  (`operator/epoch_coordinator_stale_keys --control`, 13 of 30 runs).
- **Cause:** The owner's last surviving root counted until the owner had published again, which can take several roots.
- **Fix:** The steward logs the lost row count with `RestoreOwner` before the epoch starts. Answers exclude the owner, and count
  those rows against coverage, until a root has them.
- **Test:** `excludes_an_owner_until_it_has_published_its_lost_rows`, and the seeded tests in `lost_writes.rs`
- **Cost:** A new write and a new state of an owner's record in format version 3. The steward needs a coordinator that has not
  restarted. An owner that has lost those rows too must load them again or be reset.
