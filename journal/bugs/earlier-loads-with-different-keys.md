# Loads of an earlier release with different keys could not be repeated

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After an upgrade from 0.1.0 and a lost directory, the first job's file loaded. That of a job with another `--id-column`, or none, was refused, and
  the advised `replace` would have retracted the first job's rows.
- **Cause:** In an empty directory nothing shows that the first load is of an earlier release, so it was stored with its key. The rule that one source has one key
  then applied to the next.
- **Fix:** While a recovery repeats appends from before the upgrade, one that this rule refuses is stored as the earlier release did, and the logged root checks it.
  The keys of the loads before it then no longer count, as before the loss.
- **Test:** `appends_of_an_earlier_release_with_different_keys_are_repeated_in_an_empty_directory`.
- **Cost:** A repetition of an append of `42ba8e10` that omits its key is accepted if its rows match. The source then needs one `replace` with its key.
