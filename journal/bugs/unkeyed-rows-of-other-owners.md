# Rows without a key went unnoticed at other owners

**Found by:** A model tester of the clients (`INTERSECT`), and the fixer by reading (`NOT IN`).

**Symptom:** `INTERSECT` of two owners' patients gave 0 where SQL counts NULL. With `owner_id = 0 AND patient_id NOT IN (...)`, a row without a key at
another owner did not make the test unknown.

**Cause:** SQL treats the rows without a key of all owners as one patient. The check for them combined the operands' owner conditions, and ran only at
selected owners.

**Fix:** A set operation checks the rows of the operand with the owner condition. `NOT IN` is refused if it would need an unselected owner. Asking
that owner instead would let it fail a statement that excludes it.

**Tests:** `intersection_of_two_owners_checks_their_unkeyed_rows`, `refuses_not_in_on_the_unkeyed_rows_of_unselected_owners`.

**Cost:** Such a `NOT IN` needs `patient_id IS NOT NULL` in its subquery, even if every row has a key.
