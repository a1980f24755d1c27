# The next load published a deleted patient again

- **Found by:** A model tester of the documented contracts.
- **Symptom:** After `--by-patient`, a scheduled `replace` restored the patient with exit code 0. `undo --cascade` in another source did too, and
  retracted later loads of every source.
- **Cause:** A patient list stored only its retractions, and an undo reverted everything from the first list on.
- **Fix:** A list stores its patient keys. Loads and undos omit those patients until `--lift-opt-outs`, and neither a cascade nor `clear` reverts a
  list ([design](../opt-outs-and-spellings.md)).
- **Tests:** `opt_out_holds_in_every_mode_until_it_is_lifted`, `undo_reverts_only_its_own_source_and_restores_no_opted_out_patient`,
  `opt_out_survives_a_clear`, `list_without_entries_holds_for_the_patients_of_its_rows_across_an_erasure`.
- **Cost:** 17 bytes for each listed patient, which each load reads. A list that retracts nothing publishes a root.
