# After a leader change, one large answer blocked all requests of its coordinator

- **Found by:** A model tester of the fixes for slow evidence
- **Symptom:** With one coordinator down and the leader killed during a verification, a query failed for lack of a fresh
  checkpoint, and a small load took up to 17 s.
- **Cause:** The request that searches for the leader holds a lock until its response, which for evidence includes the
  verification.
- **Fix:** A request with evidence searches without the lock.
- **Test:** `request_with_evidence_does_not_block_the_search_for_the_leader`
- **Cost:** During an election, several such requests can upload to a node that is not the leader.
