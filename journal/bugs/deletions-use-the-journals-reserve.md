# Deletions used the space for their own roots

- **Found by:** A model tester of the owner.
- **Symptom:** At `disk_bytes`, a deletion was stored, but its root could not be written. The deleted rows stayed in answers, and the owner published nothing further.
- **Cause:** So that an owner without space for rows can still delete, loads that append no row were exempt from the check that protects the reserve.
- **Fix:** Such loads get half of the reserve. Every load checks that before its commit, including the size of its list of retracted rows.
- **Test:** `deletions_at_the_disk_limit_leave_space_for_their_roots`.
- **Cost:** With `disk_bytes`, one more listing of the directory for each load. Deletions are refused at 13/16 of the limit instead of 7/8.
