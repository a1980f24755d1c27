# Python's answers lacked members of the JSON

- **Found by:** A model tester of the clients.
- **Symptom:** `answer.masking`, `patients` and `coverage_scope` raised `AttributeError`, against the manual.
- **Cause:** The package copies members by name, and no test compared the two lists.
- **Fix:** It has those, `partly_proved` and `reset_since`.
- **Tests:** `test_members_are_named_as_in_the_json`.
- **Cost:** None.
