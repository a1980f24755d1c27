# Slow or crashed honest owners were penalized

**Found by:** Model testers of histories and of answers.

**Symptom:** `history/k6_slow_owner_stays_excluded`, `history/k6_offline_owner_is_overdue` and
`answers/text_proof_misses_deadline` failed.

**Cause:** A coordinator did not ask a late owner for 64 s or more. Queries challenged offline owners. Deadlines assumed few
distinct texts.

**Fix:** Every task gets its deadline, so a penalty only removes the tolerance. A query does not challenge an owner that is
reported offline; random checks and audits still do. Deadlines allow for distinct values in announced text columns.

**Tests:** `stops_waiting_for_an_owner_that_is_always_busy_or_sends_parts_or_proofs_slowly` and
`owner_without_a_row_proof_is_excluded_and_challenged_unless_it_is_offline` failed before the fix.
`cost_bound_allows_for_distinct_values_in_an_open_text_column` tests the new bound.

**Cost:** An owner that withholds proofs delays each query that needs one by up to a deadline at each coordinator, which is much
longer for text columns. A liar that appears offline is excluded from that answer without a challenge.

A model tester of the core later measured 2.6 us a row for amounts with a million distinct values, above the deadline of about
1.8. A decimal column now adds 1 us a row to the cost (`cost_bound_allows_for_distinct_amounts`), so an owner of 3 million rows
can withhold such a proof for 18 s longer.
