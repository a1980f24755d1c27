# A new process knew only the replaced coordinators

- **Found by:** a model tester of the clients.
- **Symptom:** after a proxy had followed the replacement of both coordinators, each new process of that analyst exited with 5.
- **Cause:** a session stored its state only once an hour, and the next process takes its coordinators from that state.
- **Fix:** the state is also stored when the coordinators' keys or addresses change.
- **Test:** `stores_the_state_when_the_coordinators_change` failed before.
- **Cost:** one more write of the state for each change.
