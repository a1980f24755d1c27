# A paused coordinator delayed each consistency proof

- **Found by:** a model tester of faults.
- **Symptom:** While one of two coordinators was paused, concurrent queries of a session with a session file took up to 2.1 s.
- **Cause:** Storing a checkpoint can need several consistency proofs. Each asked a random coordinator, and another only after 0.5 s.
- **Fix:** A coordinator that is silent for that time is asked last for 5 s.
- **Tests:** `silent_coordinator_delays_only_one_of_many_requests`.
- **Cost:** Meanwhile, the row proofs that it would relay go through their owners' other coordinator.
