# A leader that clients could not reach stopped the network

- **Found by:** A model tester of the registry
- **Symptom:** `registry/unreachable_leader_stops_network`.
- **Cause:** Its peers still heard it, so they only redirected clients to it.
- **Fix:** Followers report the clients that they redirect. The leader steps down once more clients have been cut off for 1.5 s
  than it serves, and campaigns last for a minute.
- **Test:** `leadership_moves_to_a_node_that_clients_reach`
- **Cost:** One more peer message. A client that is cut off while at least as many others are served still cannot write.
