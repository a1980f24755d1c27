# A live copy of `rows` held values of an aborted load

- **Found:** by a model tester of owners. The restored owner never answered, or was suspended for fraud
  (`owner/live_backup_mixes_two_loads`, `owner/live_backup_suspends_honest_owner`).
- **Cause:** the next load reuses the offsets of an aborted one, and nothing tied a load's record to the content of its columns.
- **Fix:** the record has a digest of its columns, which each start checks. A mismatch is damage that a reload repairs. Loads of
  earlier programs have no digest, so only `vfq owner audit` checks them.
- **Test:** `column_of_an_aborted_load_in_a_live_copy_counts_as_damage`.
- **Cost:** a new record type, and one BLAKE3 pass over the columns at each load and start (not measured).
