# One row proof exceeded the owner's documented memory

**Found by:** A model tester of load, and a model that listed the known bugs.

**Symptom:** `stress/one_proof_exceeds_owner_memory` took over 3 GB for 400,000 rows. Only the 16 proving slots bounded concurrent
proofs.

**Cause:** Every scan had a step for each group of every other scan. Nothing added up the memory of concurrent parts.

**Fix:** Adjacent steps with one value are merged, which leaves the proof unchanged. The script now peaks at 1.18 GB. Parts above
16 MiB reserve their size from 1 GiB.

**Tests:** `steps_of_a_scan_do_not_grow_with_the_groups_of_another`, `reservation_beyond_the_budget_blocks_until_cancellation`. No
run has measured 16 proofs at 50 million rows.

**Cost:** Only two parts of the maximum size run at once, so many large proofs may leave cores idle. Cells, and the proofs for
challenges, are outside the budget.
