# The leader and an analyst could suspend an honest owner, and the log showed a fraud proof's scan

- **Found by:** A model review of the trust model
- **Symptom:** Followers and monitors admitted `ReportDetachedFraud` without evidence. `ReportFraud` put a scan and an owner's cells into the log for good.
- **Cause:** Evidence was either public or seen only by the leader.
- **Fix:** Format 5 admits neither write. The analyst's coordinator sends the proof to every node, each verifies it and signs its subject and digest,
  and the analyst logs the signatures of a quorum. The admission rule checks them, since the voters can change. A rejection also needs a
  quorum, because the session then deletes the proof. Raft is unchanged, and the leader's separate path for evidence is gone.
- **Options:** A coordinator that builds the write would make a retry another write, for which the analyst could check no receipt. One vote of each node in
  the log would need a table of open votes in the state.
- **Tests:** `monitor_rejects_a_report_that_no_quorum_has_signed`, `leader_and_analyst_suspend_no_owner_without_a_quorum`,
  `minority_of_nodes_neither_blocks_nor_rejects_a_report` and `log_hides_the_scan_of_a_fraud_proof`. The expected failure of that name
  searched `raft.wal`, and so could never pass: nodes store the scans of every round there. It now searches the log's leaves.
- **Cost:** A report takes one more round trip. Its coordinator uploads the proof once for each node, and every node verifies a large one. Monitors
  trust the quorum, instead of verifying proofs up to 1 MiB again.
