# Row proofs continued after their queries had ended

**Found by:** A model tester of load.

**Symptom:** In `stress/abandoned_row_proofs_keep_running`, four queries that had timed out occupied the owner's proving slots.

**Cause:** Only reads from the disk tested for cancellation.

**Fix:** The prover tests for it for each chunk of the cells, and before each part of the argument.

**Tests:** `cancellation_after_the_last_read_stops_the_proof`.

**Cost:** None. A part that has started still finishes.
