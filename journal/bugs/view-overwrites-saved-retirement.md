# A view or reset on a shortened log overwrote the only copy of a retirement

- **Found by:** A model tester of recovery
- **Symptom:** The log lost a retirement, the coordinators restarted, and `view create` ran before `steward recover`. The attribute
  answered again, and the report listed no loss.
- **Cause:** Views and resets relied on the session file to notice a rollback, which `retire`, `upgrade` and `recover` do not advance.
- **Fix:** They compare `state.vfq` with the log, as `retire` does. If the registry is not directly reachable, they make the change,
  keep the file and print a note.
- **Test:** `views_and_resets_on_a_shortened_log_keep_the_saved_retirement`
- **Cost:** One more download of the state, or its timeout of 10 seconds.
