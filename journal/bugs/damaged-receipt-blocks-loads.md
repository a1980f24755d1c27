# An owner could not load if its last root was in a damaged block

- **Found by:** A model tester of the recovery fixes.
- **Symptom:** After a disaster whose only survivor had a zeroed sector, a restarted owner answered, but its loads exited with 5.
- **Cause:** A load waits for the receipt of the logged root, which no node can build.
- **Fix:** If a root that was logged before the restart has no receipt after 5 s, the owner publishes a successor with the same rows.
  Later roots have no such timeout, so a slow link cannot make it publish without end.
- **Test:** `owner_loads_rows_although_the_block_of_its_root_is_damaged`. It now waits for the load and checks the count.
- **Cost:** An owner that restarts while receipts take over 5 s publishes one needless root.
