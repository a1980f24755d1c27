# A reset during an erasure stopped the owner at its next start

- **Found by:** a model tester of owners.
- **Symptom:** The owner reported `diverged` after a restart.
- **Cause:** The roots after a reset commit to retracted values again, and the erasure checked only that the loads were unchanged.
- **Fix:** The erased file is installed only if the reset count is unchanged, and the logged root has purged its rows.
- **Tests:** `reset_interrupts_an_erasure`.
- **Cost:** The erasure is repeated after the next compaction.
