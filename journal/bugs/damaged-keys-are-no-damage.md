# Damaged keys did not count as damage

- **Found by:** a model tester of owners.
- **Symptom:** After one flipped bit the owner was ready, and a record that a rolling `replace` moved counted twice.
- **Cause:** The keys were dropped silently, and every `replace` was exempt from the check for lost keys.
- **Fix:** The load is missing until it is repeated with its keys. A keyed `replace` is refused while rows outside its range have lost
  theirs.
- **Tests:** `damaged_keys_make_a_load_missing_until_it_is_repeated_with_them`,
  `reset_keeps_rows_whose_keys_are_damaged_and_refuses_a_replace_with_a_range`.
- **Cost:** The owner answers nothing until the repair.
