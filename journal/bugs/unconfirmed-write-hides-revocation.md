# An unconfirmed write could hide a lost revocation

- **Found by:** A model that read `steward recover`. It was not reproduced on a running network.
- **Symptom:** If a surviving node held an unconfirmed rotation with the sequence of a lost revocation, the party stayed enrolled.
- **Cause:** The log's statement replaced the steward's if their sequences were equal.
- **Fix:** The steward keeps the revocation under the next sequence, so the recovery logs it again.
- **Test:** `keeps_a_revocation_whose_sequence_the_log_has_used_for_another_statement`
- **Cost:** None. [Other conflicts](unconfirmed-enrollment-wins.md) were fixed later.
