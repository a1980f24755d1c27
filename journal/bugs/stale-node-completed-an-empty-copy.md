# One stale node made an empty copy complete

- **Found by:** A model tester of the registry
- **Symptom:** Coordinators lost their disks beside a node that had missed writes. Plain `steward recover` then reported no loss,
  but a pin was gone and a saved answer failed to verify.
- **Cause:** A node without a quorum serves its last checkpoint, and any signed snapshot made a copy complete.
- **Fix:** A coordinator whose copy is empty, damaged or restored stores nothing until the registry has sealed one of its nonces.
  Storing the snapshot as incomplete would have needed a durable flag, and would have overwritten a damaged copy's evidence.
- **Test:** `node_without_a_quorum_completes_no_empty_or_restored_copy`
- **Cost:** Such a coordinator waits for one seal, as its queries already do. With one owner, on a loaded machine, it was ready after
  4.1 s before and after the fix, with an empty or an intact copy (one or two starts each). An intact copy does not wait.
