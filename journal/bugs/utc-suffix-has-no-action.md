# No action loaded a file whose UTC times gained their `Z`

- **Found by:** A model tester of ingest.
- **Symptom:** With a local `--time-zone`, the file was refused. `skip-equal` gave 100 rows and `keep --source` 200, instead of 150.
- **Cause:** [The check of timestamps](local-time-equals-utc.md) let the user declare all equal rows repeats or all new, but not
  that the hashes are right.
- **Fix:** [The override for respelled codes](respelled-code-has-no-action.md) declares that, with or without a key.
- **Since then:** [A code](constant-flags-decide-uncertain-rows.md) has replaced that override.
- **Test:** `codes_decide_separately_about_equal_and_different_times`.
