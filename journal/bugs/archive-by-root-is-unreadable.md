# A node could not read what root had archived

- **Found by:** A model tester of the operator's tools
- **Symptom:** After `vfq registry archive` from root's crontab, the node answered 503 for the moved entries.
- **Cause:** The cold files belonged to root, with mode 0600.
- **Fix:** Root gives the cold subdirectory and its files to the owner of the node's data.
- **Tests:** `cold_files_belong_to_the_owner_of_the_data`
- **Cost:** None.
