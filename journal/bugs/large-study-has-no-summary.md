# A Certified study of 15 MB got no summary

- **Found by:** a model tester of stress.
- **Symptom:** `vfq summarize` exited with 5 for 600 lists of the ten most frequent codes.
- **Cause:** certifiers limited the groups of all scans of a file, although they hold only one query's at a time. Every refusal counted as unavailability.
- **Fix:** the limit applies to each query's groups, which a study keeps by dividing its batches, and to the rows of all tables. Three refusals give exit code 2. Without a threshold, a summary uses 11.
- **Tests:** `certifier_limits_the_groups_of_each_query_and_the_rows_of_all`, `test_large_certified_study_has_a_summary`.
- **Cost:** a certifier can hold 2^22 rows beside 2^22 groups, and verifies a large file for longer.
