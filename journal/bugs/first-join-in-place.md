# The first join in place after an upgrade accepted an older network file

- **Found by:** A model tester of the registry
- **Symptom:** A stale download put a revoked coordinator and an earlier epoch back into an analyst's configuration.
- **Cause:** Earlier programs kept no `joined.vfq`, and `party join` compared only the network ID with the trust file.
- **Fix:** It also compares the epoch and the number of key sets. A revision is a time of writing, and each join rewrites the trust
  file and the configuration. So it refuses a file that is older than both of these and would change the configured servers.
- **Test:** `first_join_in_place_refuses_a_file_that_is_older_than_the_trust_file`,
  `first_join_in_place_refuses_an_older_file_with_the_same_key_set`
- **Cost:** A current file can be refused once if the directory was copied without its times, if its server list was edited, or
  if an earlier program's join in place left that list outdated. The steward then writes a new file. An older file with the same
  servers is accepted, because the directory cannot tell it from the file of the last join. It changes no configuration.
