# A past root counted after a reset

**Found by** the [independent promise check](../promise-check.md), in three of its resets.

**Cause.** The registry takes an attribute's first row from the last root without that attribute. So after a reset, an owner repeats one past root for each attribute.
The owner refused to answer at those roots, but the registry treated them as active. A pin from that moment gave a Verified answer with 10 deleted rows and without 400,000
confirmed ones. Other answers counted the excluded owner with 10 rows, and so claimed 99% of the rows instead of 0.2%.

**Fix.** In format 4, such a root has the state `Restoring`, which keeps the voided row count and is excluded as `no_root`. Keeping the state `Reset` was simpler, but the next root
must continue the row log of this one.

A review of that fix found a second path. If the owner died at such a root and was restored from a copy of that age, the copy matched the log and was published.
It now needs `accept-backup`.

**Tests:** `backup_that_matches_only_a_repeated_past_root_must_be_accepted`, `test_pin_after_a_reset_counts_no_deleted_row` and `root_without_every_attribute_after_a_reset_keeps_the_owner_and_its_rows_excluded`.
