# A new epoch excluded owners while they restarted

**Found by:** A model tester of the core.

**Symptom:** After `steward recover` on a network that had lost nothing, about 20 of 250 answers listed healthy owners as `offline`,
with exit code 0.

**Cause:** Every owner restarts for a new epoch. A coordinator whose history is intact keeps running, and allowed for redialing
owners only after its own start or outage.

**Fix:** A new epoch counts as an outage of the coordinator, so owners that were available before it get 5 s to return.

**Test:** `excludes_no_owner_before_it_could_restart_for_a_new_epoch` fails without the fix.

**Cost:** Queries can exit with 5 for up to 5 s after an epoch. An owner whose restart takes longer is `offline` for the remainder,
as after any other restart.
