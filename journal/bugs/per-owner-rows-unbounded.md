# With `GROUP BY owner_id`, an owner could report any value

**Found by** a model tester of the verifier (`verifier/per_owner_rows_unbounded`).

**Symptom.** A row had 526 instead of 263, under a printed bound of "5% or 25 records".

**Cause.** The proof rule merged rows that differ only in `owner_id` into one cell, to spare every owner a proof.

**Fix.** The merge is deleted, so each returned row is a cell. Saved answers have version 3. A file of version 2 whose proofs do
not meet the new rule keeps its values and verifies with `max_unproved_share` 1. Keeping the old rule for such files was rejected,
because `vfq verify` would print a bound that does not hold.

**Tests.** `file_of_version_2_loses_only_a_bound_that_its_proofs_do_not_establish`, `rule_for_row_proofs_names_the_same_owners` (11
proofs instead of 2), and `proves_every_large_cell_of_a_statement_grouped_by_owner`.

**Cost.** `GROUP BY owner_id` needs a row proof from every owner with over 25 records in a cell, so it costs about as much as
`--cross-check`. `--no-cross-check` gives the earlier cost. `d04b6dd` cannot read version 3.
Before the fix, such a statement took 296 ms at the median on 4,000 owners. After it, a model tester of the clients measured 10 to
17 s on 500 owners of one shared machine.
