# The loss of every node's disk lost the entries between the archive and the copies

- **Found by:** A model's review of the promises
- **Symptom:** Nodes archived all but 100 GiB, and coordinators keep 8 GiB.
- **Cause:** The command copied a file only when it linked it.
- **Fix:** It copies every complete file, and the runbook runs it hourly.
- **Tests:** `cold_storage_and_the_incomplete_files_restore_a_log_that_no_node_had_moved`
- **Cost:** The kept files also take cold storage.
