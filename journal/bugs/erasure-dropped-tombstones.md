# An append restored a deleted record after its erasure

- **Found by:** A model tester of the owner.
- **Symptom:** A keyed append that had been refused for a deleted key succeeded once the deletion was erased, and `watch` retried it by itself.
- **Cause:** Erasure dropped every tombstone without a version.
- **Fix:** Tombstones stay for good.
- **Tests:** `append_refuses_a_deleted_key_after_its_erasure`, and the store's model.
- **Cost:** 17 bytes for each key that was ever deleted. A `replace` that regenerates its keys should declare none.
