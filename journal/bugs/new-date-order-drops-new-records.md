# New records were skipped after an export changed its date order

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** After a month-first March, the day-first `03/04/2025` was taken for the stored 4 March. `--changed-rows skip` lost it.
- **Cause:** The comparison under recorded options assumed a corrected option. A changed exporter gives the same bytes.
- **Fix:** Without a prefix, such a match has its own error, which names both cases. Only a `--repeated-rows` flag decides.
- **Rejected, without code:** Trusting an order that a stored day above 12 confirms. The exporter can have changed before the mapping did.
- **Test:** `changed_rows_does_not_skip_new_records_in_another_date_order`.
- **Since then:** [A code](constant-flags-decide-uncertain-rows.md) has replaced those flags, which a script could always pass.
