# A reload after a reset ended early, or never

- **Found by:** a model tester of answers.
- **Symptom:** An undone load, or new files through `watch`, made the owner active with a part of its rows. If its last load had been an undo, it never became active.
- **Cause:** The reload ended at the earlier number of appended rows, or at the earlier first and last loads, undos included.
- **Fix:** Each root has a keyed digest of the inputs in effect. The reload ends once a prefix of the new loads has that digest, or has the voided root's
  row log and retractions, which also serves earlier releases. A digest of the live rows would accept more, but no stored load has the hashes of the rows that it retracted.
- **Tried and undone:** Release `abfe360` took back a wrong file with a reset and a reload of the others. To keep that working, the reload also ended if the first and
  last inputs were repeated and the last appended more rows than before. An export with a predecessor always met that, so it was limited to appends. An omitted file that
  overlapped the last one was then still lost. No rule can separate the two: taking back a file and forgetting it send the same loads. So an omitted input
  always needs `accept-backup`. `vfq owner undo` has replaced that procedure.
- **Tests:** `reload_of_overlapping_files_waits_for_each`, `accepted_reload_without_a_wrong_file_has_the_records_of_the_others`, `undone_and_new_loads_do_not_end_a_reload`, `export_that_had_a_predecessor_does_not_end_a_reload`, `reload_needs_no_undone_or_superseded_load`, `owner_reset_with_an_empty_directory_waits_for_all_loads`.
- **Cost:** Two hashes for each load in effect, for each root. Any different export now needs `accept-backup`, also a larger one.
