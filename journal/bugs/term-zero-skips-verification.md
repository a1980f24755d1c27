# A message of term 0 skipped a follower's verification

- **Found by:** A model tester of the registry
- **Symptom:** One node sent the others an append of term 0 with a reset that the steward had not signed. They logged and signed
  it. In the simulation, a snapshot of term 0 installed a forged state.
- **Cause:** A follower verified only what it expected Raft to accept, and passed on the rest unchanged. The Raft library treats
  a message of term 0 as a local one, and skips its term checks. It also matches the term 0 with every index outside its log.
- **Fix:** Raft gets no unverified content. An append loses the entries that the node has stored or cannot accept, and a snapshot
  that the log covers becomes an empty append. A message, entry or snapshot of term 0 is dropped.
- **Test:** `follower_signs_no_forged_append_of_term_zero`, `follower_installs_no_forged_snapshot_of_term_zero`,
  `follower_ignores_an_id_of_term_zero_beyond_its_log`
- **Cost:** None
