# A restored steward's trust file rejected saved answers

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After a restore and `rotate-key`, an answer failed if its signers had been added and removed since the backup.
- **Cause:** The steward adopted a logged former key only if its network file knew that node, so `registry_keys` lacked it.
- **Fix:** It adopts every logged former key.
- **Tests:** `rotation_trusts_the_key_of_a_node_that_the_backup_has_never_seen`.
- **Cost:** None.
