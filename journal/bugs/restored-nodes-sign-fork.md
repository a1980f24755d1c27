# Restored or empty nodes signed a fork

- **Found by:** A model tester of the registry.
- **Symptom:** Nodes were restored without their `*.used` files, as the runbook says, and the coordinators started without copies. They
  signed a second history and served a revoked analyst. So did nodes that were restored with those files, or had only their keys.
- **Cause:** A missing usage marker meant that nothing was lost, and an empty copy counted as a coordinator's report.
- **Fix:** A new network's first `join` creates the marker, so a node without one may have lost any entry. So may a node whose
  `raft.wal` is a copy. Only a complete copy ends the wait for its coordinator. [The design](../recovery-evidence.md) has the options.
- **Tests:** The four `nodes_` tests in `crates/vfq/tests/cli/restored_servers.rs`.
- **Cost:** A power loss needs the steward if a coordinator has lost its copy, or if a majority has read-only key directories or
  moved data.

A majority that is replaced under new keys has no markers either, so it now needs `steward recover`, even beside an intact node.
