# Release `abfe360` opened upgraded data and signed a fork

- **Found by:** A model tester of the registry.
- **Symptom:** After an upgrade and a confirmed load, the nodes started once with the earlier program. It signed a history without both.
- **Cause:** Network format 4 added writes, but `raft.wal` kept its version. A node skips a write that it cannot decode.
- **Fix:** `raft.wal` has version 4, and both kinds of copies have version 2.
- **Tests:** `files_that_hold_the_log_or_the_state_have_later_versions_than_in_earlier_networks` compares a new network's files with
  each released fixture of an earlier network format, so the next format cannot repeat the mistake.
- **Cost:** None.
