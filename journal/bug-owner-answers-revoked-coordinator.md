# An isolated owner kept answering a revoked coordinator

- **Found by:** A model review of the known bugs
- **Symptom:** An owner that could reach only a revoked coordinator answered it without end.
- **Cause:** A failed check for a fresh checkpoint had no effect.
- **Fix:** The owner refuses as `offline` from 10 s after its last sealed nonce, and from 5.5 s it syncs until it has another.
  With the refusal alone, a restart of the only running coordinator excluded a healthy owner or failed a query in 4 of 7 trials. So a
  new connection serves only after a renewal. Then none of 10 restarts did, nor any of 12 pauses of a server for 11 s.
- **Test:** `answers_nothing_after_ten_seconds_without_a_fresh_checkpoint`. No test covers lanes or the wait of a new connection.
- **Cost:** An owner whose syncs take over 4.5 s is excluded.
- **Open:** A model tester of this fix paused an owner for 11 to 15 s. In 8 of 8 trials, it then refused the queries of the pause's last
  second, which the earlier program answered (`known_issue_request_waits_for_the_renewal_of_an_expired_lease`). The fix stays, since
  the leak was worse. Not tried: letting a request wait 1 s for the renewal. Tree proofs would need a queue, because they are answered
  in the task that reads the renewal. Outages of the registry and of coordinators, and saturated links, showed no regression.
