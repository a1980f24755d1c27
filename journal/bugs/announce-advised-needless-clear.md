# `announce patient_id` advised a needless `clear`

- **Found by:** A model tester of a study.
- **Symptom:** Each announcement claimed that stored rows lack the key, also when none did.
- **Cause:** The note depended only on the attribute's name.
- **Fix:** The owner counts the live rows that precede the announcement.
- **Tests:** `announcement_counts_only_the_live_rows_that_lack_a_patient_key`.
- **Cost:** None.
