# The steward could not revoke over a slow link

- **Found by:** A model tester of the registry
- **Symptom:** No revocation succeeded at 20 Mbit/s (`registry/steward_cannot_revoke_on_slow_link`).
- **Cause:** The download was hedged to every node, and timed out after 4 s.
- **Fix:** One download from the leader, whose timeout pauses while a frame arrives.
- **Test:** `revokes_although_the_download_of_the_state_exceeds_the_request_timeout`
- **Cost:** A dishonest leader that trickles bytes can hold a command for 36 minutes.
