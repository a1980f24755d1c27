# A finalized statement of `query_group` could be saved only with its group

- **Found by:** a model tester of the clients.
- **Symptom:** `save` raised a `UsageError` that advised `include_group=True`, which discloses the other statements' cells.
- **Cause:** `select_statement` handled only live answers.
- **Fix:** it keeps the statement's blocks and row proofs, and proves those blocks in their entries.
- **Tests:** `test_certified_statement_of_a_group_is_saved_without_the_others`.
- **Cost:** none.
