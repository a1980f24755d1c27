# A reload in the wrong order discarded a confirmed load of the backup

- **Found:** by a model tester of the operator's tools (`mismatch_discards_load_of_backup`).
- **Symptom:** `rows` was copied while a load waited for its checkpoint. After a restore, two later files in the wrong order also
  discarded that load, whose file need not be kept. The owner stayed at 150 of 200 rows, and a reset would have lost the rest.
- **Cause:** The copy lacks the load's `Confirm` record, and a mismatch discarded every unconfirmed load.
- **Fix:** Every replacement is marked in the file. A mismatch, or a load that is too long for its gap, discards the unconfirmed loads
  that are replacements or were written since the file was read. Other unconfirmed loads are discarded only if the rows differ
  from the logged root without any of those. Discarding them at a second mismatch was rejected: a repeated mistake would lose them.
- **Tests:** `reload_in_the_wrong_order_keeps_the_unconfirmed_load_of_a_backup`,
  `wrong_replacement_of_a_damaged_load_keeps_a_later_unconfirmed_load`.
- **Cost:** A new record type in `rows`. If the owner starts with an unconfirmed load that was never published, and the log has
  more rows in its position, no reload matches any longer. That now takes another backup or a reset. So does a wrong replacement
  that an earlier release stored ([both fixed later](wrong-load-blocks-reload.md)). A backup that is taken before a recovery has ended can still lose its replacements.
