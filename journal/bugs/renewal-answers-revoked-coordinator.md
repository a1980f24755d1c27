# A resumed owner answered a coordinator that had been revoked 15 s earlier

- **Found by:** A model tester of the core
- **Symptom:** In 3 of 4 runs, an owner that was paused during a revocation answered the revoked coordinator's unread requests.
- **Cause:** A regression of [the wait for the lease](resumed-owner-refuses.md). All links share the lease, so the checkpoint that
  revoked a coordinator also released its waiting requests, before its link closed.
- **Fix:** Tree proofs, lanes and row proofs need a valid lease and their own coordinator's key in the installed state. A fresh state
  renews the lease only once the installed state is as new or lists the same coordinators.
- **Test:** `renewal_that_revokes_a_coordinator_refuses_its_waiting_request` failed in 5 of 5 runs without the check. Its first
  version raced with the closing link and failed in 1 of 3, so it now also revokes every coordinator, after which the links stay open.
  On real processes, proofs reached the revoked coordinator in 3 of 4 runs before, and in none of 8 after.
- **Cost:** One search of the coordinator list for each request, not measured.
