# `--load-id` overrode a mapping's `repeated_rows`

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 230 rows instead of 150, although the mapping had `skip-identical`.
- **Cause:** The default `keep` was inserted before the mapping was merged.
- **Fix:** With a key, the mapping applies. Without one the conflict is refused, since applying the mapping would lose rows of a job
  that relies on `keep`.
- **Test:** `load_id_does_not_override_a_saved_action`.
- **Cost:** Such a job must pass `--repeated-rows`. Rows that it doubled earlier are restored with `keep`.
