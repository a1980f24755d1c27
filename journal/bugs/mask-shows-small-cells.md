# A mask showed small cells through outer `SELECT`s, sums of patients, conditions and errors

- **Found by:** model testers of the clients, of the contracts and of studies.
- **Symptom:** under a mask of 11, one patient's 3 records showed in a pivot with `ELSE 0`, in the mean of a window total, in an outer
  `total - women - men` or `100 - percent`, in the sum of a per-patient count, in a difference of cohort sums, through
  `HAVING COUNT(*) = 3` and in two errors. A note printed a count that its table masked. A mask that was added later counted records.
- **Cause:** inner formulas, outer formulas, outer aggregates, histograms and notes each had their own rule for what a value rests on.
- **Fix:** [one rule and one algebra](../masking.md) for every `SELECT`. Errors have no counts.
- **Tests:** `crates/vfq-sql/tests/sql/masking.rs`, and `mask_counts_patients_without_changing_the_owners_or_the_level`.
- **Cost:** see the design.
