# A sync waited behind a large result, and later queries waited for the sync

- **Found by:** a model developer, from tests of large results that failed on a loaded machine.
- **Symptom:** After the refusal of a large result, a count failed with "no fresh checkpoint within 10000 ms".
- **Cause:** A session needs 0.5 s to detect that a result congests its standing connections. A periodic sync that began in that time stayed on them after their
  replacement. It held the session's only sync, and kept those connections and their transfer alive. The owners' speed decided whether the two coincided.
- **Fix:** Syncs and consistency proofs restart on the new connections.
- **Tests:** `counts_overtake_a_large_result_of_their_session` now starts a sync in that interval.
- **Cost:** The restarted request is sent twice.

That test also needs processor time. Its larger table takes 5 s of the link and 1.7 s to evaluate. With the whole cluster on one busy core, 8 of 8 runs
were no longer fresh after that, which the session rightly refuses or repeats. On 32 cores at a load above 100, 12 of 12 passed.
