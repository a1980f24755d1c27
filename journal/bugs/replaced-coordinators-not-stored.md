# A restarted proxy knew only replaced coordinators

- **Found by:** A model tester of clients.
- **Symptom:** After a proxy had followed the replacement of both coordinators, each new process of that analyst exited with 5.
- **Cause:** New processes take the coordinators from the stored state, which was written once an hour.
- **Fix:** The state is also written when its coordinators change.
- **Test:** `stores_the_state_when_the_coordinators_change`.
- **Cost:** One write for each change.
