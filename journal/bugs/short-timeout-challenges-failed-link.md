# A short timeout challenged an owner whose link had failed

- **Found by:** A model developer, while fixing [silent links](silent-link-is-challenged.md)
- **Symptom:** A query with `--timeout 5` made an owner that had paused after its result `challenge_overdue`.
- **Cause:** At its timeout, a query challenged every overdue owner, and coordinators report a silent link only after about 6 s.
- **Fix:** The client records when a reply last showed that the owner was connected. A query challenges only if that was after the
  proof's estimated time, and the 3 s check of a short process only if there was such a reply. An earlier entry held that an owner could
  then evade those checks by silence. It already could by closing its socket, and audits still challenge it the second time.
- **Tests:** `short_timeout_challenges_no_owner_whose_link_has_failed` and
  `random_check_challenges_no_owner_that_its_request_has_not_reached` fail without the fix. On real processes, the paused owner now
  stays active. `false_claim_is_challenged_after_a_query_times_out_and_has_no_answer` covers a connected owner.
- **Cost:** An owner that sends no heartbeat is challenged only by a query that waits for the coordinators' report. A link can still fail
  after a heartbeat or a challenge, whose deadline must bind an offline owner.
