# An answer that the leader verified slowly was never logged

- **Found by:** A model tester of the core.
- **Symptom:** An honest owner sent a valid answer with many groups again and again, and the leader verified it without end.
- **Cause:** The coordinator cancels a write with detached evidence after 4 s and 2 s for each MB. The leader then finished the
  verification, but discarded its result. An analyst's challenge or fraud report had the same fault. A merge did not.
- **Fix:** Once a write has its coordinator's evidence lock, it is verified and logged whether or not its request is cancelled. It
  keeps the lock until its outcome, and a retry of a logged write gets the receipt without a verification.
- **Test:** `write_is_logged_although_its_request_is_cancelled_during_verification` fails without the fix.
- **Cost:** Each valid write holds the lock until its checkpoint. A dishonest party gains no work: a cancelled verification already
  ran to its end under that lock, and a cancelled write that still waits for the lock is dropped as before.
