# Release 0.1.0 opened upgraded registry data

- **Found by:** A model tester of the operator's tools
- **Symptom:** It dropped confirmed writes and signed a fork (`operator/upgrade_old_program_rollback`).
- **Cause:** The write-ahead log kept version 2.
- **Fix:** Nodes write version 3, and read both.
- **Test:** `writes_a_format_version_that_earlier_releases_refuse`
- **Cost:** No downgrade after a node's first start.
