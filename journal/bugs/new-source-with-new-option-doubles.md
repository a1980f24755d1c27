# A job that gained a source and a time zone at once doubled its overlap

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** A rolling export gained `--source ehr --time-zone Australia/Sydney`, and gave 200 rows instead of 150.
- **Cause:** The loads without a source were compared only under the current options.
- **Fix:** The same check also runs under each set of their recorded options that changes an added row.
- **Test:** `new_source_is_compared_under_the_options_of_loads_without_a_source`.
- **Cost:** Each different set of options without a source costs a file with a source at least two more passes, unless it is independent.
