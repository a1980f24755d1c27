# Answers omitted healthy owners after a restart or a partition of their coordinators

**Found by:** A model tester of the earlier fix for coordinators that start.

**Symptom:** In `cached_query_excludes_owner_after_restart`, a repeated statement lost 1 to 3 of 8 owners for 2 s after both
coordinators restarted. In `coordinator_partition_excludes_owners`, queries lost up to 6 of 8 after a partition of 12 or 25 s.

**Cause:** Only requests for views and rounds allowed for owners that were still redialing, and only after a start. A session with
cached view proofs asks only for row proofs.

**Fix:** One check covers all three kinds of request. A coordinator reports no owner as offline, late or stalled that has not
connected since its start, for 4 s, or since its outage, for 5 s. An outage is a gap of 3 s between checkpoints. Owners that had
failed before it are reported at once. The client repeats a request for a row proof, and otherwise relies on the other coordinator.

**Tests:** `reports_no_owner_as_offline_before_it_could_subscribe` and
`reports_no_owner_as_offline_before_it_could_redial_after_an_outage` fail without the fix.

**Cost:** If an owner fails during an outage of the registry, queries exit with 5 until 5 s after its end. A coordinator that keeps
the registry's feed but loses its owners was [fixed later](isolated-coordinator-excludes-owners.md).
