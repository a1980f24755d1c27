# An empty node of an upgraded network accepted an unsigned state

- **Found by:** A model, which listed it as a known issue
- **Symptom:** In the simulation, one peer gave an empty node a state with a forged reset.
- **Cause:** Only the node's own state told it that snapshots must be signed, and an empty node has the version of the genesis.
- **Fix:** Each recovery report says whether its node is upgraded. A recovering node accepts an unsigned state, then or later, only if
  a majority or all peers have reported, and none is upgraded. Checking the snapshot's version was rejected, since its sender chooses it.
- **Test:** `empty_node_of_an_upgraded_network_rejects_an_unsigned_snapshot`
- **Cost:** One more byte in an unreleased message between nodes. The result is in memory, so a restart before the node has applied
  the upgrade forgets it.
- **Second fix:** The gap stayed open until `steward upgrade`. A node now counts as upgraded once it has a signed snapshot, because
  only earlier releases wrote unsigned ones (`node_rejects_an_unsigned_snapshot_before_the_upgrade`). A node that then needs the
  snapshot of a peer that has yet to see a checkpoint waits until that peer has one.
- **Open:** Before the first checkpoint after the change of programs, no node has a signature of its snapshot, and a lagging node
  can need that snapshot to form the majority that signs it (`known_issue_node_rejects_an_unsigned_snapshot_before_the_first_checkpoint`).
