# A second index date replaced the first

**Found by:** A model tester of the clients.

**Symptom:** Both windows of a statement were measured from the second `MIN(service_date)`.

**Cause:** `set_index_date` stored the index before it failed, and `inspect_selection` and `add_days` discarded that error.

**Fix:** It stores nothing when it fails, and both callers return the error. Where the parser still tries several readings of an
expression, `try_translation` restores the index date and the checks after a failed one.

**Tests:** `refuses_a_second_index_date_in_every_clause`, `wrong_tables_of_format_4_are_rejected_or_corrected`.

**Cost:** Such statements are refused.
