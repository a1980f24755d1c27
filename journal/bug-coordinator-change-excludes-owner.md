# A change of coordinators excluded healthy owners

- **Found by:** a model tester of the core (`coordinator_replacement_excludes_owner`, `coordinator_restart_excludes_owners`).
- **Symptom:** revoking a coordinator dropped owners from queries that were waiting for row proofs.
- **Cause:** an owner restarts all its subscriptions when one link changes, so both coordinators briefly reported it as offline.
- **Fix:** an owner that is reported offline after it has accepted a task is asked again for 1 s.
- **Test:** `owner_that_drops_an_accepted_task_is_asked_again_for_one_second`.
- **Cost:** an owner that crashes during a proof delays the query by 1 s.
- **Open:** for 2 s after both of its coordinators restart, an owner that has yet to reconnect is listed as `offline`
  (`known_issue_reports_no_owner_as_offline_before_it_could_reconnect`). No fix was tried. Refusing analysts during the warm-up would
  lengthen every coordinator's outage by 4 s, which needs runs of `vfq chaos`.
