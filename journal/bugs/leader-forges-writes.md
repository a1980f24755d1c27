# One registry node could forge any write

- **Found by:** A model that reviewed the design
- **Symptom:** In the simulation, a majority signed a reset without the steward's signature, a root with an unproved row
  commitment, and a suspension without evidence. A forged snapshot, or a forged log sent to a recovering node, did the same.
- **Cause:** Only the leader verified a write, and nodes installed any peer's snapshot.
- **Fix:** A follower verifies each append before Raft sees it, off the consensus thread. It applies its uncommitted entries to
  a copy of the state, and so checks exactly the writes that a monitor will. After a failure it ignores that leader for 30 s.
  Snapshots are taken at the latest signed checkpoint and carry it, and a recovering node verifies the entries after it. Replay
  verifies nothing, so old logs open as before. Verifying at apply time would have made each restart repeat up to 16 MiB of
  proofs.
- **Test:** `majority_signs_no_write_that_only_the_leader_has_admitted`, `follower_signs_no_successor_of_a_forged_snapshot`,
  `recovering_node_adopts_no_forged_log`, `stays_safe_and_live_if_verification_is_slow`
- **Cost:** Each follower applies writes twice, and does the leader's verification: by earlier measurements 0.4 ms for an append
  with its share of merges, or 3% of a core at 70 roots a second. A merge delays every commit behind it, rounds included, by up
  to a second. A node rewrites its write-ahead log once more after a start, and compacts only up to a signed checkpoint.
  Detached evidence and rounds are still checked by the leader alone. A node whose own state is below format version 3 accepts a
  snapshot without a checkpoint, because old write-ahead logs have none.
