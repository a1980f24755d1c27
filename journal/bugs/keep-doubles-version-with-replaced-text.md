# `keep` added a whole export again if one stored row had a replaced text

- **Found by:** A model tester of the upgrade.
- **Symptom:** 0.1.0 had loaded 100 rows of Parquet with one `UNKNOWN`. With `keep` and `--null`, the grown export gave 250 rows instead of 150 or a refusal.
- **Cause:** The search for another version of a stored file ran only with the current options. An earlier reading relied on a prefix, which that file lacks.
- **Fix:** The search also runs in each earlier reading that changes an added row, against the loads of that reading.
- **Test:** `keep_refuses_a_version_of_a_released_file_with_a_replaced_text`.
- **Cost:** Under `keep`, at least two more passes over the file for each earlier reading.
