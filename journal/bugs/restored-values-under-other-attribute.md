# A restored owner answered weights as heights

- **Found:** by a model tester of the operator's tools, after a disaster lost an announcement
  (`operator/epoch_restored_owner_attribute`).
- **Cause:** only the file `attributes` held the definitions. It was not backed up, and counted as empty if it was missing or
  unreadable.
- **Fix:** `rows` holds them, and the first start imports the old file. Values whose attribute has neither a stored definition nor
  a logged announcement are not published.
- **Test:** `restored_values_are_not_published_under_another_definition`,
  `restored_rows_announce_an_attribute_that_the_log_lacks`.
- **Cost:** a new record type in `rows`.
