# A command that ran its own owner hung after a recovery

- **Found by:** A model tester of the core
- **Symptom:** `ingest` kept the directory's lock, and so the owner offline.
- **Cause:** Only `owner run` reacted to a new epoch.
- **Fix:** A command's owner stops, so the command exits with 5, as it does with a running owner.
- **Tests:** `scenario_ingest_with_its_own_owner_ends_at_a_new_epoch`
- **Cost:** None.
