# Reloading after a reset deleted the appends of an intact source

- **Found by:** a model tester of owners.
- **Symptom:** After a reset for a damaged load of one source, repeating another source's `replace` retracted its 30 appended rows, whose
  files then counted as loaded. `watch` also loaded an undone file again.
- **Cause:** A reset cleared the identity of every later load but appends without a key.
- **Fix:** Every identity stays. A repetition stores rows only if the load's source has changed under it, and then spares later appends or
  is refused ([design](../lost-loads.md)).
- **Tests:** `loads_of_an_intact_source_stay_duplicates_after_a_reset`, `repeated_replace_restores_its_lost_rows_and_spares_later_appends`,
  `random_recoveries_match_the_model`.
- **Cost:** A source with later keyed loads needs a complete export.
