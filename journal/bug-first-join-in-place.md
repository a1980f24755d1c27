# The first join in place after an upgrade accepted an older network file

- **Found by:** A model tester of the registry
- **Symptom:** A stale download put a revoked coordinator and an earlier epoch back into an analyst's configuration.
- **Cause:** Earlier programs kept no `joined.vfq`, and `party join` compared only the network ID with the trust file.
- **Fix:** It also compares the epoch and the number of key sets.
- **Test:** `first_join_in_place_refuses_a_file_that_is_older_than_the_trust_file`
- **Cost:** None. The directory holds no evidence against an older file with the same key set
  (`known_issue_first_join_in_place_refuses_an_older_file_with_the_same_key_set`).
