# An empty column matched every stored value

- **Found by:** A model tester of the owner.
- **Symptom:** `skip-equal` dropped two records (`owner/skip_equal_drops_unequal_row`).
- **Cause:** Only attributes with a value somewhere in the new file were compared.
- **Fix:** Every mapped column is compared. In JSON, a missing key is NULL.
- **Test:** `null_in_every_row_of_a_file_differs_from_a_stored_value`.
- **Cost:** Without a key, an export that blanks a column is like any other correction.

A model tester of owners found that the first fix stored repeats twice if no action was declared, and that it had removed the test
case which showed this. The case is back. Without an action, or with `skip`, such rows are now refused.
