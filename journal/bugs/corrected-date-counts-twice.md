# A correction of a date counted twice (K7)

- **Found by:** A model's reading of the journal.
- **Symptom:** With `--id-column`, a record that 0.1.0 had stored was added again if its date had changed.
- **Cause:** That release stored a 48-bit hash of the key together with the values. A new key must be hashed with each candidate's
  values, and only rows of its date were candidates.
- **Fix:** All rows are candidates up to 2^22 stored rows and 2^28 pairs.
- **Test:** `refuses_a_corrected_date_of_a_released_key`, which was an expected failure before.
- **Cost:** Within those limits, each keyed load reads the rows of 0.1.0 and hashes every pair.
- **Open:** An owner of 15 million rows would hash 7.5 * 10^10 pairs for each file of 5,000 rows, and one file in 3,750 would match
  by chance (`known_issue_compares_all_dates_of_a_large_released_owner`).
- **No fix without a key:** `K2,2026-03-03,20` after `K2,2026-03-02,20` is a correction if `K2` is a claim, and a refill if it is a
  patient. The bytes are the same (`known_issue_refuses_a_corrected_date_without_a_key`).
