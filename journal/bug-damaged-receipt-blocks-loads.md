# An owner cannot load if its last root is in a damaged block

- **Found by:** A model tester of the recovery fixes.
- **Symptom:** After a disaster whose only survivor had a zeroed sector, a restarted owner answered, but its loads exited with 5.
- **Cause:** A load waits for the receipt of the logged root, which no node can build.
- **Fix:** None was tried. A reset ends it. The owner could publish a new version once that receipt has failed for some seconds.
- **Test:** `known_issue_owner_loads_rows_although_the_block_of_its_root_is_damaged`.
