# A refused `--load-id` let a mismatch discard a confirmed load

- **Found by:** A model tester of the recovery fixes (`backup_load_removed --label`).
- **Symptom:** A backup held a load without its confirmation. Another file was refused under its `--load-id`. A reload in the wrong
  order then discarded that load, and the right order stopped at 180 of 380 rows.
- **Cause:** The owner marked a load as replaceable as soon as a load began with its key, before any file was compared.
- **Fix:** `vfq owner ingest` requests the mark, after it has accepted a file with the content hash of the load. A load with a
  `--load-id` is never marked: its comparison accepts the rows in any order, so it does not show that the file reproduces them.
- **Tests:** `mismatch_keeps_an_unconfirmed_load_whose_load_id_was_reused`,
  `mismatch_discards_an_unconfirmed_load_only_after_its_file_was_accepted`.
- **Cost:** One more control request. A wrong load of a backup or an earlier release takes `vfq owner discard` if it has a
  `--load-id`, or if only an earlier release reloads its file.
