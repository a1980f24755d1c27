# `watch` applied an undone list of patients again

- **Found by:** A model tester of the owner.
- **Symptom:** After any change of the mapping, a wrong list that had been undone deleted its patients again.
- **Cause:** Patient lists had their own check for duplicates, by an identity that covers the mapping.
- **Fix:** All watched files use `find_watched_load`.
- **Tests:** `watched_list_stays_undone_with_another_mapping`.
- **Cost:** None.
