# A reset published a backup that lacked a deletion

- **Found by:** a model tester of owners.
- **Symptom:** Five opted-out records were counted again without `accept-backup`, after a load had retracted five other rows during the
  recovery.
- **Cause:** The reset compared the number of retractions, and counted those of unverified replacements.
- **Fix:** A root has a keyed digest of the retracted rows. A reset compares it, counts no unverified replacement, and also requires every
  rowless load and list of patients.
- **Tests:** `reset_takes_no_other_retractions_for_the_committed_ones`, `reset_withholds_a_backup_that_lacks_only_a_tombstone`.
- **Cost:** About 13 bytes in a root with retractions.
