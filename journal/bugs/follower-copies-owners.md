# A follower copied every owner for each enrollment

- **Found by:** A model tester of the registry
- **Symptom:** On a loaded machine, `steward enroll` of 50,000 owners exited with 5 from about 24,000 owners on.
- **Cause:** [A follower's verification](leader-forges-writes.md) kept a clone of the state during each write, so each
  enrollment copied the indexes of all owners and keys, and each announcement copied all attributes.
- **Fix:** Enrollments and announcements have no evidence, so it keeps no clone for them.
- **Test:** `cost_of_verifying_an_enrollment_does_not_grow_with_the_owner_count`
- **Cost:** None.
