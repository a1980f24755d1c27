# Replaced nodes signed a fork that the latest trust file accepted

- **Found by:** A model tester of the latest fixes
- **Symptom:** After two interrupted recoveries, the replacement of all nodes and a third recovery, the old nodes served a revoked analyst, and
  `vfq verify` accepted the answer. One old node that returned made the new ones halt.
- **Cause:** End indexes had [stopped applying to later epochs](abandoned-key-set-rejects-epoch.md), but an abandoned epoch can have the higher
  number. Restoring the earlier rule would not suffice: an abandoned set whose sequence reaches the current one has no end index either.
- **Fix:** The rule uses keys instead of numbers. The trust file lists replaced node keys, which count only for a set with an end index, in both
  verifiers and in the steward's choice of a history. A node ignores a peer's set with a key that its log has replaced. Separately,
  `recover` stores its epoch and its key set before it sends them. That is a file of its own, because `network.vfq` is the evidence of losses.
- **Tests:** `both_count_replaced_nodes_only_for_a_key_set_with_an_end_index`, `trust_file_and_new_nodes_reject_the_replaced_nodes_of_an_abandoned_epoch`
- **Cost:** A key in the trust file, a field in `network.vfq` 2, and two file writes in `recover`. If a restored steward continues with keys that
  a lost history replaced, the parties of that history must `join`, and its nodes must delete their data. A restored steward cannot
  list keys that only the lost history had. Replaced keys still count up to their set's end index, so that saved answers verify.
