# A restarted owner stayed offline while a revoked coordinator ran

- **Found by:** A model tester of the registry
- **Symptom:** After both coordinators were replaced and one of the old ones kept running, about one in six restarted owners
  stayed offline. A recovery that lost a coordinator's enrollment had the same effect.
- **Cause:** An owner dials two of its stored and configured coordinators, and dialed the others only if both were disconnected.
  A revoked coordinator accepts connections, but cannot provide a first state.
- **Fix:** After 5 s without a first state, the owner dials all of them, whatever the status of its links.
- **Test:** `starts_although_its_first_two_coordinators_are_revoked_and_running`
- **Cost:** An owner whose first state takes over 5 s requests it from every coordinator that it knows, if those are more than two.
