# One large request deposed leader after leader

- **Found by:** A model tester of overload
- **Symptom:** `stress/large_request_deposes_leaders`.
- **Cause:** Heartbeats waited behind a 1.9 MB entry on the same connection.
- **Fix:** The arriving bytes of a message count as a heartbeat, and the follower acknowledges them. A second connection was
  rejected: Raft repeats a probe after each heartbeat, which would have flooded a slow link.
- **Test:** `keeps_a_leader_whose_heartbeats_wait_behind_a_long_message`
- **Cost:** A leader on a very slow link keeps its term for up to 10 s for each message. Keepalives are sent every 100 ms.
