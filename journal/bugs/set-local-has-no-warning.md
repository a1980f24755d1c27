# `SET LOCAL` outside a transaction had no effect and no warning

- **Found by:** a model reviewer of the proxy.
- **Symptom:** `SET LOCAL vfq.min_cell_count = 11` by itself succeeded silently, and the next query was not masked.
- **Cause:** The setting ended with its statement, as in PostgreSQL, but the proxy lacked PostgreSQL's warning.
- **Fix:** It sends the warning `25P01`, except in a block or in a query string of several statements.
- **Tests:** `test_set_local_warns_outside_a_transaction_block`.
- **Cost:** None.
