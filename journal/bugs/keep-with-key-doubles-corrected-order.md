# A keyed job with `keep` doubled its overlap after a corrected date order

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 200 rows instead of 150, with exit code 0.
- **Cause:** `check_earlier_options` took a constant `--repeated-rows keep` as the answer to an error that the job never got.
- **Fix:** `keep` is refused there. `skip-identical` with an unused `--load-id` adds the rows, and still omits a true overlap.
- **Test:** `keep_with_a_key_does_not_add_the_overlap_of_a_corrected_date_order`.
- **Cost:** A job that always passes those two flags is not checked, as with respelled timestamps.
