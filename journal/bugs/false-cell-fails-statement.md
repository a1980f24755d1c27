# One false record made a valid statement fail

**Found by** a model tester of the verifier (`verifier/false_cell_fails_statement`).

**Symptom.** A false record created a group whose divisor was 0. `--cross-check` exited with 2, and the owner was never asked to prove.

**Cause.** An error of evaluation was returned before the proof rule ran.

**Fix.** An error is an outcome like a table, and the row that causes it is deciding, without the exemption of 25 records. The
error is returned only once those proofs agree.

**Test.** `false_record_that_fails_a_statement_needs_a_proof`.

**Cost.** A statement that really overflows fails only after its row proofs: all of them with `--cross-check`.
