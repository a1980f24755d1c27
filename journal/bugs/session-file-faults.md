# A damaged or unwritable session file hid a rollback

- **Found by:** a model's review of the code (`history/k9_damaged_session_misses_rollback`).
- **Symptom:** a query accepted a rolled-back registry with exit code 0.
- **Cause:** failed writes and lock timeouts only warned, and a damaged or unverifiable checkpoint was replaced.
- **Fix:** each of them fails the operation. The checkpoint has a backup copy, so one damaged file still only warns.
- **Test:** `crates/vfq-client/tests/session/session_file.rs`.
- **Cost:** two more fsyncs for each stored checkpoint (not timed). A full disk, a read-only directory or a paused holder of the lock stops queries.
