# A full registry's refusals blocked every other write

- **Found by:** CI, where `full_state_refuses_announcements_but_is_served_and_admits_roots_and_revocations` failed in one of four runs
- **Symptom:** That run's log was lost. Two copies of the test on one core both failed: a write had no outcome within 90 s.
- **Cause:** To recognize a retry, the leader applies each write that it would refuse to a clone of the state. For an announcement,
  that copied every value of every category, a million strings. If 100 refusals took over 4 s, the clients repeated them faster
  than the leader refused them. Roots and revocations wait in the same queue.
- **Fix:** Copies of a schema share their values. This also removes the copies that each batch made on the consensus thread.
- **Test:** `announcement_copies_no_category_values_of_a_cloned_state` failed before. The test of the full state is unchanged, and two
  copies on one core now pass in 18 s.
- **Cost:** None. The encoding is the same.
