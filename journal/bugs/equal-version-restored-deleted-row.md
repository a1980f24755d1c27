# An upsert with the version of a deletion restored the row

- **Found by:** A model tester of real files.
- **Symptom:** A delete event had the version of its row, and the file with the insert arrived later. The row stayed.
- **Cause:** Only a smaller version was skipped, so the last load won a tie.
- **Fix:** A deletion wins a tie. A tie of different rows is refused if the source has a later `--as-of`.
- **Tests:** `equal_versions_restore_no_deleted_row_and_overwrite_no_later_extract`, and the store's model.
- **Cost:** A record that is deleted and created again needs a greater version, as it already did within one load.
