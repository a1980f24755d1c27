# No action loaded a file whose UTC times gained their `Z`

- **Found by:** A model tester of ingest.
- **Symptom:** With a local `--time-zone`, the file was refused. `skip-equal` gave 100 rows and `keep --source` 200, instead of 150.
- **Cause:** [The check of timestamps](bug-local-time-equals-utc.md) let the user declare all equal rows repeats or all new, but not
  that the hashes are right.
- **Fix:** [The override for respelled codes](bug-respelled-code-has-no-action.md) declares that, with or without a key.
- **Test:** `load_id_with_skip_identical_compares_a_time_without_an_offset_as_utc`.
- **Cost:** A job that always passes `--repeated-rows skip-identical` and `--load-id` lacks the check, as in `d04b6dd`.
