# A reload after a reset ended early, or never

- **Found by:** a model tester of answers.
- **Symptom:** An undone load, or new files through `watch`, made the owner active with a part of its rows. If its last load had been an undo, it never became active.
- **Cause:** The reload ended at the earlier number of appended rows, or at the earlier first and last loads, undos included.
- **Fix:** Each root has a keyed digest of the inputs in effect. The reload ends once a prefix of the new loads has that digest, or has the voided root's
  row log and retractions, which also serves earlier releases. A digest of the live rows would accept more, but no stored load has the hashes of the rows that it retracted.
- **Limits:** An earlier procedure takes back a wrong file by omitting it, and expects a later file to supply the records that both had. So the reload also ends
  if the first and last inputs are repeated and the last appends more rows than it did. An omitted file that overlaps the last is thus lost without `accept-backup`.
  That rule holds only if all inputs in effect are appends. A later tester showed that an export with a predecessor, or a load after an omitted list of patients, always met it.
- **Tests:** `undone_and_new_loads_do_not_end_a_reload`, `export_that_had_a_predecessor_does_not_end_a_reload`, `reload_needs_no_undone_or_superseded_load`, `owner_reset_with_an_empty_directory_waits_for_all_loads`.
- **Cost:** Two hashes for each load in effect, for each root. Any different export now needs `accept-backup`, also a larger one.
