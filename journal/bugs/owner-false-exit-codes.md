# Exit codes and readiness of an owner were false

- **Found:** by a model tester of owners. `ingest` exited with 1 although it had stored rows
  (`owner/exit_code_1_with_rows_stored`, `owner/failed_sync_stores_rows`), `audit` exited with 4 for an intact copy
  (`owner/audit_fails_on_intact_restore`), and an owner with a full disk was ready (`owner/full_disk_reports_ready`).
- **Cause:** errors during or after the commit were classified like earlier ones, a missing journal like a false view, and the
  status ignored failed loads.
- **Fix:** such loads exit with 5, such an audit with 1, and a failed write of a load fails readiness.
- **Test:** `failed_write_after_the_commit_reports_the_stored_rows`,
  `failed_commit_without_a_rollback_has_an_unknown_outcome_and_shows_in_the_status`,
  `audit_of_an_intact_restore_reports_no_difference`.
- **Cost:** readiness returns only with the next stored load or restart. Queries are unaffected.
