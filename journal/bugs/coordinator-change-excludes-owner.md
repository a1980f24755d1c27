# A change of coordinators excluded healthy owners

- **Found by:** a model tester of the core (`coordinator_replacement_excludes_owner`, `coordinator_restart_excludes_owners`).
- **Symptom:** revoking a coordinator dropped owners from queries that were waiting for row proofs.
- **Cause:** an owner restarts all its subscriptions when one link changes, so both coordinators briefly reported it as offline.
- **Fix:** an owner that is reported offline after it has accepted a task is asked again for 1 s.
- **Test:** `owner_that_drops_an_accepted_task_is_asked_again_for_one_second`.
- **Cost:** an owner that crashes during a proof delays the query by 1 s.

## The owner's side, and restarts


- **Symptom:** A revoked coordinator dropped the owner of 99.99% of the rows from a running query. After a restart of both
  coordinators, a query counted 2,300 of 2,400 rows, and listed a healthy owner as `offline`.
- **Cause:** An owner restarted the row-proof subscriptions of all its links when one changed. A new coordinator reported owners as
  offline before they could redial.
- **Fix:** Each link has its own task. For its first 4 s, a coordinator blames no owner that it has not seen.
- **Test:** `reports_no_owner_as_offline_before_it_could_reconnect` failed before.
  `replacement_of_one_link_does_not_restart_the_task_of_another` tests the new function.
- **Cost:** With any owner offline, a coordinator serves no views for its first 4 s. Two tests that ask for an owner that never
  connects now wait for that time first.
